// Package chunkstore keeps bodies in segment files and indexes them. It does not use the shards' references.
package chunkstore

import (
	"context"
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/kavrel/kavrel/internal/base/buffer"
	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/iosched"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

var (
	// ErrFull means that no disk has space for the write.
	ErrFull = errors.New("body disks are full")
	// ErrNoDisk means that no body disk is in service.
	ErrNoDisk = errors.New("no body disk is in service")
	// ErrForeignDisk means that a directory holds the bodies of another node or cluster.
	ErrForeignDisk = errors.New("body disk belongs to another node or cluster")
	// ErrClosed means that Close was called.
	ErrClosed = errors.New("chunk store is closed")
)

// Class is the priority of I/O. A lower value is served first.
type Class = iosched.Class

// I/O classes.
const (
	ClassClient = iosched.Client
	// ClassUrgentRepair restores a chunk that a reader waits for, or that has one copy.
	ClassUrgentRepair = iosched.UrgentRepair
	// ClassRepair restores a chunk that has two copies.
	ClassRepair = iosched.Repair
	// ClassMove relocates a chunk that has all its copies.
	ClassMove = iosched.Move
	// ClassScrub rereads a stored body to verify it.
	ClassScrub = iosched.Scrub
	// classMaintenance is recovery, checks, sealing and the freeing of space.
	classMaintenance = iosched.Maintenance
	classCount       = iosched.ClassCount
)

// Body is a verified body to be stored.
type Body struct {
	Space     SpaceID
	Reference chunk.Reference
	Data      *buffer.Buffer
	// FreesSpace means that larger bodies are deleted once this one is stored. It may then use a part of the last reserve.
	FreesSpace bool
}

// Config configures Open.
type Config struct {
	FileSystem disk.FileSystem
	// Directories holds one directory per disk. Absent directories are created.
	Directories []string
	Reserve     disk.Reserve
	Node        cluster.NodeID
	// NodeName lets a node whose metadata was wiped recognize the disks of its previous incarnation.
	NodeName string
	// Maps tells which disks are of the node's cluster. It may be nil for a node that never joins one.
	Maps     cluster.MapSource
	Metadata *metastore.Store
	// MetadataDeviceNumber is the disk.Usage.DeviceNumber of the directory of Metadata.
	MetadataDeviceNumber uint64
	// PaceMove, which may be nil, calls move for a drain or a compaction once the node's background work may transfer that much more.
	PaceMove func(ctx context.Context, class Class, byteCount, bodyCount int64, move func() error) error
	// LacksMetadataSpace, which may be nil, suspends audits and compaction, because they write rows.
	LacksMetadataSpace func() bool
	Logger             *slog.Logger
	// Registerer may be nil.
	Registerer prometheus.Registerer
	// OnBodyLost is called in the batch that drops the index row of one bad body.
	// The hooks may be nil, may run inside Open, and must not call the Store.
	OnBodyLost func(batch *pebble.Batch, space SpaceID, id chunk.ID)
	// OnBodiesLost is called in every batch that drops index rows of a lost disk or a damaged segment,
	// and after a disk has left service.
	OnBodiesLost func(batch *pebble.Batch)
	// CheckReference is called before an intact copy leaves the quarantine, which an error prevents.
	CheckReference func(space SpaceID, stored chunk.Reference) error
	// OnBodyAdopted is called in the batch that indexes a body from a footer, possibly without hashing it.
	OnBodyAdopted func(batch *pebble.Batch, space SpaceID, id chunk.ID)
}
