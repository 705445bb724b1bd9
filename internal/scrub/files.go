package scrub

import (
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// VerifyFile rereads the next metadata file of a node. A node that finds damage restarts to contain it.
var VerifyFile = peer.Method[FileRequest, FileResult]{Name: "scrub.file", Class: transport.ClassMetadata}

// FileRequest is the argument of VerifyFile.
type FileRequest struct {
	// Cursor is zero at the start of a pass.
	Cursor uint64 `cbor:"1,keyasint,omitempty"`
}

// FileResult is the result of VerifyFile.
type FileResult struct {
	// Next is the Cursor of the next request, or zero at the end of the pass.
	Next      uint64 `cbor:"1,keyasint,omitempty"`
	ByteCount int64  `cbor:"2,keyasint,omitempty"`
	// Damage describes a damaged file, which ends the pass.
	Damage string `cbor:"3,keyasint,omitempty"`
	// LatestSalvage is the result of GetLatestSalvage.
	LatestSalvage string `cbor:"4,keyasint,omitempty"`
}

func makeSalvageKey() []byte { return metastore.SpaceNode.MakeNamedKey("latest-salvage") }

// RecordSalvage notes in a salvaged database that it replaces a damaged one. So a verification reports the damage
// even if the restart loses the response, or another of its reads meets the damage first.
func RecordSalvage(store *metastore.Store, quarantinedGroups []cluster.GroupID) error {
	description := fmt.Sprintf("a damaged file caused salvage %s, which rebuilds the groups %v", multiraft.GenerateQuarantineLabel(), quarantinedGroups)
	return store.Set(makeSalvageKey(), codec.Marshal(description), pebble.NoSync)
}

// GetLatestSalvage returns a unique description of the node's latest salvage, or "".
func GetLatestSalvage(reader pebble.Reader) (description string, err error) {
	_, err = metastore.GetRow(reader, makeSalvageKey(), &description)
	return description, err
}

func (s *Service) handleVerifyFile(ctx context.Context, _ cluster.NodeID, request *FileRequest) (result *FileResult, err error) {
	result = &FileResult{}
	result.Next, result.ByteCount, err = s.config.Metadata.VerifyNextFile(ctx, request.Cursor)
	if errors.Is(err, metastore.ErrCorrupt) {
		s.config.Metadata.ReportCorruption(err)
		return &FileResult{Damage: err.Error()}, nil
	} else if err == nil {
		result.LatestSalvage, err = GetLatestSalvage(s.config.Metadata)
	}
	return result, err
}
