// Package siteapi has the protocol between two clusters, the roles of their buckets, and the write that keeps a version's identity.
package siteapi

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net/http"

	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// The query parameters and the header of the protocol between two clusters. docs/formats.md describes it.
const (
	// SiteSelector, on the service, asks for ClusterHeader.
	SiteSelector = "kavrel-site"
	// ReplicaSelector and ExportSelector, on a bucket, have the SHA-256 of the Request as their value.
	ReplicaSelector = "kavrel-replica"
	ExportSelector  = "kavrel-export"
	ClusterHeader   = "X-Kavrel-Cluster-Id"
)

const (
	// MaxRequestBytes holds a version with object.MaxPartCount parts, or MaxCompareCount versions.
	MaxRequestBytes = 4 << 20
	// MaxCompareCount is the largest number of versions in one comparison.
	MaxCompareCount = 256
)

// The refusals of a replica.
var (
	RefusalUnversioned = &object.Error{Code: "ReplicaUnversioned", HTTPStatus: http.StatusConflict, Message: "Enable versioning first."}
	RefusalForeign     = &object.Error{Code: "ReplicaNotApproved", HTTPStatus: http.StatusConflict}
	RefusalLoop        = &object.Error{Code: "ReplicationLoop", HTTPStatus: http.StatusConflict}
	RefusalPromoted    = &object.Error{Code: "ReplicaPromoted", HTTPStatus: http.StatusConflict, Message: "It refuses its former source."}
	RefusalTerm        = &object.Error{Code: "ReplicaTermExceeded", HTTPStatus: http.StatusConflict}
	RefusalPrefixQuota = &object.Error{Code: "ReplicaPrefixQuotaExceeded", HTTPStatus: http.StatusConflict}
	RefusalSettings    = &object.Error{Code: "ReplicaLacksSettings", HTTPStatus: http.StatusPreconditionFailed, Message: "The bucket lacks settings that have preceded the version."}
)

// Request starts the body of a call. At most one of the fields from Prepare to Describe is set. Without any, the call only checks.
type Request struct {
	// Source is the global ID of the calling bucket. An export has none.
	Source string `cbor:"1,keyasint,omitempty"`

	// Prepare and Settings are the source's record.
	Prepare  *cluster.Bucket `cbor:"2,keyasint,omitzero"`
	Settings *cluster.Bucket `cbor:"3,keyasint,omitzero"`
	// Put is followed by the FrameContent of its content, from Transfer.Offset on, if IsNew is set.
	Put *Version `cbor:"4,keyasint,omitzero"`
	// Delete has only Key, Sequence, Stamp and Deleted.
	Delete            *Version   `cbor:"5,keyasint,omitzero"`
	Compare           []*Version `cbor:"6,keyasint,omitempty"`
	CompleteUnixMilli *int64     `cbor:"7,keyasint,omitzero"`
	// List is the only operation of both a replica and an export. Its Prefix and After count, and a Limit above one page asks for more pages.
	List *object.ListQuery `cbor:"8,keyasint,omitzero"`
	// Describe, in an export, names a version as List has returned it.
	Describe *object.ListEntry `cbor:"9,keyasint,omitzero"`

	// Incarnation is that of the replica for which CompleteUnixMilli holds.
	Incarnation uint64 `cbor:"10,keyasint,omitempty"`
	// Transfer makes a Put resumable. It is zero in one without content, whose Response has that for the next.
	Transfer *object.Transfer `cbor:"11,keyasint,omitzero"`
	// IncludesGrants, with Settings, means that the replica has every change that has preceded them.
	IncludesGrants bool `cbor:"12,keyasint,omitempty"`
}

// Response is the body of a successful call.
type Response struct {
	AreDifferent []bool             `cbor:"1,keyasint,omitempty"`
	Entries      []object.ListEntry `cbor:"2,keyasint,omitempty"`
	IsTruncated  bool               `cbor:"3,keyasint,omitempty"`
	// Version answers Describe. It is nil if the version is gone.
	Version *Version `cbor:"4,keyasint,omitzero"`
	// Bucket answers the check of an export. It has PrefixDepth, Versioning, ObjectLock, HasPublicObjects and Term.
	Bucket *cluster.Bucket `cbor:"5,keyasint,omitzero"`
	// Incarnation and Term are those of the replica, and answer CompleteUnixMilli.
	Incarnation uint64 `cbor:"6,keyasint,omitempty"`
	Term        uint32 `cbor:"7,keyasint,omitempty"`
	// Transfer is nil unless the replica needs content.
	Transfer *object.Transfer `cbor:"8,keyasint,omitzero"`
	// AreAbsent, like AreDifferent, has an element for each version of Compare.
	AreAbsent []bool `cbor:"9,keyasint,omitempty"`
	// KeptSettings, which answers a check, is cluster.Replica.KeptSettings.
	KeptSettings []string `cbor:"10,keyasint,omitempty"`
	// RecoveryID, which answers CompleteUnixMilli, is that of the map of Incarnation.
	RecoveryID cluster.RecoveryID `cbor:"11,keyasint,omitempty"`
}

// EncodeRequest returns request after its length.
func EncodeRequest(request *Request) []byte {
	encoded := codec.Marshal(request)
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), encoded...)
}

// ReadRequest is the inverse of EncodeRequest. It also returns the bytes that it has read.
func ReadRequest(reader io.Reader) (*Request, []byte, error) {
	var encoded bytes.Buffer
	if _, err := io.CopyN(&encoded, reader, 4); err != nil {
		return nil, nil, err
	}
	size := int64(binary.BigEndian.Uint32(encoded.Bytes()))
	if size > MaxRequestBytes {
		return nil, nil, fmt.Errorf("the request has %d bytes, expected at most %d", size, MaxRequestBytes)
	}
	if _, err := io.CopyN(&encoded, reader, size); err != nil {
		return nil, nil, err
	}
	request := &Request{}
	return request, encoded.Bytes(), codec.Unmarshal(encoded.Bytes()[4:], request)
}
