package node

import (
	"fmt"
	"syscall"

	"github.com/kavrel/kavrel/internal/s3/s3api"
)

const (
	minDescriptorLimit  = 4096
	maxAdminConnections = 512
	// reservedDescriptorCount covers Pebble's 1,000 files, the open segments and maxAdminConnections.
	reservedDescriptorCount = 2048
	// descriptorsPerS3Connection counts the connection, one above the limit that gets SlowDown, an inbound peer
	// handshake and an authenticated peer connection.
	descriptorsPerS3Connection = 4
)

// ReadS3ConnectionLimit returns the value of Config.MaxS3Connections that the process's descriptor limit allows.
// A node exits if its metadata cannot open a file, so clients must never take the last descriptor.
func ReadS3ConnectionLimit() (int, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return 0, fmt.Errorf("read the limit of open files: %w", err)
	}
	// The Go runtime raises the soft limit to one below the hard limit.
	if limit.Cur < minDescriptorLimit-1 {
		return 0, fmt.Errorf("the limit of open files is %d, expected at least %d; raise LimitNOFILE or `ulimit -Hn`", limit.Cur, minDescriptorLimit)
	}
	return int(min((limit.Cur-reservedDescriptorCount)/descriptorsPerS3Connection, s3api.DefaultMaxConnections)), nil
}
