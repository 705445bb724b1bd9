//go:build !linux

package s3api

import (
	"errors"
	"net"
	"time"
)

func blockHandshakes(net.Listener) error { return errors.ErrUnsupported }

func limitUnsentBytes(net.Listener) {}

func hasQueuedConnection(net.Listener) bool { return false }

func getQueuedDuration(net.Conn) time.Duration { return 0 }

func hasPeerClosed(net.Conn) bool { return false }
