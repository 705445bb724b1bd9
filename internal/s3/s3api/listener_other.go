//go:build !linux

package s3api

import "net"

func blockHandshakes(net.Listener) bool { return false }

func limitUnsentBytes(net.Listener) {}

func hasQueuedConnection(net.Listener) bool { return false }
