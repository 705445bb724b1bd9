//go:build !linux

package metastore

import "syscall"

// errStructureCorrupt has no value of its own outside Linux.
const errStructureCorrupt = syscall.EIO
