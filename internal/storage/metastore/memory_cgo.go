//go:build cgo

package metastore

// IsMemoryInHeap is false, because Pebble allocates its block cache and memtables with malloc if cgo is enabled.
const IsMemoryInHeap = false
