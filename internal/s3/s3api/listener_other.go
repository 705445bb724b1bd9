//go:build !linux

package s3api

import (
	"net"
	"time"
)

func blockHandshakes(net.Listener) bool { return false }

func limitUnsentBytes(net.Listener) {}

func hasQueuedConnection(net.Listener) bool { return false }

func getQueuedDuration(net.Conn) time.Duration { return 0 }

func hasPeerClosed(net.Conn) bool { return false }
