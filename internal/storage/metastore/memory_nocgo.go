//go:build !cgo

package metastore

// IsMemoryInHeap is true, because Pebble allocates its block cache and memtables in the Go heap without cgo.
const IsMemoryInHeap = true
