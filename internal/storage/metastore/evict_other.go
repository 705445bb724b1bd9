//go:build !linux

package metastore

// evictCachedPages does nothing, because only Linux has posix_fadvise among the supported systems.
func evictCachedPages(uintptr) {}
