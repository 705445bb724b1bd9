package metastore

import "syscall"

// errStructureCorrupt is the kernel's EFSCORRUPTED.
const errStructureCorrupt = syscall.EUCLEAN
