//go:build !linux

package metastore

import "syscall"

// mediaErrnos are the errors that can concern one sector, inode or extent.
var mediaErrnos = []syscall.Errno{syscall.EIO, syscall.EBADMSG}
