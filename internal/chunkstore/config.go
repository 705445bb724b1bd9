// Package chunkstore keeps bodies in segment files and indexes them. It knows nothing of references.
package chunkstore

import (
	"errors"
	"log/slog"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kavrel/kavrel/internal/buffer"
	"github.com/kavrel/kavrel/internal/chunk"
	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/metastore"
)

var (
	// ErrFull means that no disk has room for the write.
	ErrFull = errors.New("body disks are full")
	// ErrNoDisk means that no body disk is in service.
	ErrNoDisk = errors.New("no body disk is in service")
)

// Class separates client I/O from repair I/O.
type Class uint8

// I/O classes.
const (
	ClassClient Class = iota
	ClassRepair
)

// Body is a verified body to be stored.
type Body struct {
	Shard     cluster.GroupID
	Reference chunk.Reference
	Data      *buffer.Buffer
}

// Config configures Open.
type Config struct {
	Directories []string
	Node        cluster.NodeID
	Metadata    *metastore.Store
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}
