// Package destination defines what a replication needs from the bucket at its second site.
package destination

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/siteapi"
)

// The errors of a Destination wrap one of these if their cause is known. Each text is a part of an operator's status.
var (
	ErrAccessDenied = errors.New("the remote refuses the access key, or the key lacks a right")
	ErrNoSuchBucket = errors.New("the remote bucket does not exist")
	ErrUnversioned  = errors.New("the remote bucket does not have versioning enabled")
	ErrForeign      = errors.New("the remote bucket is not approved as a replica of this bucket")
	ErrLoop         = errors.New("the replication would form a loop")
	ErrFull         = errors.New("the remote is full")
	ErrPromoted     = errors.New("the remote bucket has been promoted")
	// ErrVersionRefused concerns one version. The sender continues with other keys, and retries it.
	ErrVersionRefused = errors.New("the remote refuses the version")
)

// IncarnationError is the result of PutCompleteTime until cluster.Replication.RemoteIncarnation is Incarnation.
type IncarnationError struct {
	Incarnation uint64
	// RecoveryID is the latest recovery of the destination's cluster, or zero.
	RecoveryID cluster.RecoveryID
	// MinTerm is the cluster.Bucket.Term of the destination, whose versions sort above those that it has written itself.
	MinTerm uint32
}

func (IncarnationError) Error() string {
	return "the remote bucket is new, newly approved or recovered, so all versions are compared"
}

// Version is the state of a version or delete marker at the source.
type Version = siteapi.Version

// OpenContent returns verified bytes of a version. A Destination wraps its errors and those of the reader.
type OpenContent func(ctx context.Context, offset, length int64) (io.ReadCloser, error)

// ListedVersion names a version or delete marker at the destination as the source does.
type ListedVersion struct {
	Key          string
	Sequence     object.Sequence
	HasVersionID bool
}

// Destination is one bucket of a remote. Its methods are idempotent, make one attempt, and are safe for hundreds of
// concurrent calls. A deposed leader's call can arrive after any later one, so it ignores a stamp below a version's latest.
type Destination interface {
	// Prepare is Check, after it has created and approved the bucket if the remote's key may do that.
	Prepare(ctx context.Context) error
	// Check returns the reason for which PutVersion would fail.
	Check(ctx context.Context) error
	// OrdersByArrival reports whether the last version to arrive becomes current. The sender then sends the versions
	// of a key one after another, oldest first. Otherwise only the calls for one version are sequential.
	OrdersByArrival() bool
	// PutVersion returns once the destination durably has version, or a later state of it.
	PutVersion(ctx context.Context, version *Version, open OpenContent) error
	// DeleteVersion follows only a delete event. The version may never have been sent, and another one may have its name.
	DeleteVersion(ctx context.Context, name object.VersionName, deleted object.DeletedState, stamp uint64) error
	// Compare reports for each of up to 256 versions, sorted by key, whether PutVersion would change the destination.
	Compare(ctx context.Context, versions []*Version) (areDifferent []bool, err error)
	// ListVersions returns a page of the replicated versions, and the marker of the next page or "". It returns
	// errors.ErrUnsupported if the destination gets no deletions.
	ListVersions(ctx context.Context, marker string) (versions []ListedVersion, nextMarker string, err error)
	// PutSettings stores the settings of the source's record, unless it has those of a higher Revision. It always takes a higher Term.
	PutSettings(ctx context.Context, source *cluster.Bucket) error
	// PutCompleteTime says that the destination has every change that was acknowledged before completeTime, which is
	// zero if it may lack any. The time goes back after a recovery of the source.
	PutCompleteTime(ctx context.Context, completeTime time.Time) error
	// Close ends the idle connections. Running calls continue.
	Close()
}

// Replica is a Destination whose clients may have deleted or changed versions before it became one. It keeps those changes.
type Replica interface {
	// FindDifferences is Compare, and also reports which of the different versions the destination lacks.
	FindDifferences(ctx context.Context, versions []*Version) (areDifferent, areAbsent []bool, err error)
	// PutGrants is PutSettings with the access that those newly allow, which PutSettings defers. It must follow the delivery
	// of each change that has preceded the settings, because that may delete or hide what they publish.
	PutGrants(ctx context.Context, source *cluster.Bucket) error
	// ListKeptSettings returns cluster.Replica.KeptSettings.
	ListKeptSettings(ctx context.Context) ([]string, error)
}
