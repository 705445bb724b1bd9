package metastore

import "golang.org/x/sys/unix"

// evictCachedPages is advice, which a file system may refuse.
func evictCachedPages(descriptor uintptr) {
	_ = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED)
}
