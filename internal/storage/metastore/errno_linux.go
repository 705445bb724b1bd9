package metastore

import "syscall"

// mediaErrnos are the errors that can concern one sector, inode or extent. The block layer's other errors, such as
// ENOLINK and ENODEV, concern the whole device.
var mediaErrnos = []syscall.Errno{
	syscall.EIO,
	// The block layer's BLK_STS_MEDIUM, BLK_STS_PROTECTION, BLK_STS_TARGET, BLK_STS_TIMEOUT and BLK_STS_DURATION_LIMIT.
	syscall.ENODATA, syscall.EILSEQ, syscall.EREMOTEIO, syscall.ETIMEDOUT, syscall.ETIME,
	// EFSBADCRC and EFSCORRUPTED of ext4 and XFS.
	syscall.EBADMSG, syscall.EUCLEAN,
}
