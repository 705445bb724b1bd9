package simcluster

import (
	"context"
	"crypto/sha256"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/replication/destination"
)

// ModelRemoteName is the remote whose bucket is Cluster.Destination.
const ModelRemoteName = "model"

// ReplicatedVersion is the latest state of a version at a Destination.
type ReplicatedVersion struct {
	destination.Version
	BodyDigest [sha256.Size]byte
	IsDeleted  bool
}

// Destination is the model of a second site that keeps version IDs. It outlasts every fault of its cluster.
type Destination struct {
	// Delay, a time.Duration, passes before and after the effect of each call.
	Delay atomic.Int64

	getError     atomic.Pointer[func(key string) error]
	mutex        sync.Mutex
	versions     map[object.VersionName]ReplicatedVersion
	bodyCount    int
	settings     cluster.Bucket
	completeTime time.Time
}

// SetError makes getError decide whether a call fails. key is empty for a call that concerns no single version.
func (d *Destination) SetError(getError func(key string) error) { d.getError.Store(&getError) }

// call runs apply with the mutex held.
func (d *Destination) call(ctx context.Context, key string, apply func()) error {
	if !async.Sleep(ctx, time.Duration(d.Delay.Load())) {
		return ctx.Err()
	}
	if getError := d.getError.Load(); getError != nil && *getError != nil {
		if err := (*getError)(key); err != nil {
			return err
		}
	}
	d.mutex.Lock()
	if d.versions == nil {
		d.versions = map[object.VersionName]ReplicatedVersion{}
	}
	apply()
	d.mutex.Unlock()
	async.Sleep(ctx, time.Duration(d.Delay.Load()))
	return ctx.Err()
}

// Prepare implements destination.Destination, like the following methods.
func (d *Destination) Prepare(ctx context.Context) error { return d.Check(ctx) }

// Check fails only after SetError.
func (d *Destination) Check(ctx context.Context) error { return d.call(ctx, "", func() {}) }

// OrdersByArrival is false.
func (*Destination) OrdersByArrival() bool { return false }

// Close does nothing.
func (*Destination) Close() {}

// PutVersion reads the content unless it has the version.
func (d *Destination) PutVersion(ctx context.Context, version *destination.Version, open destination.OpenContent) error {
	name := object.VersionName{Key: version.Key, Sequence: version.Sequence}
	d.mutex.Lock()
	previous, isKnown := d.versions[name]
	d.mutex.Unlock()
	next, readsBody := ReplicatedVersion{Version: *version, BodyDigest: previous.BodyDigest}, !version.IsDeleteMarker && (!isKnown || previous.IsDeleted)
	if readsBody {
		reader, err := open(ctx, 0, version.Size)
		if err != nil {
			return err
		}
		defer reader.Close()
		body, err := io.ReadAll(reader)
		if err != nil {
			return err
		}
		next.BodyDigest = sha256.Sum256(body)
	}
	return d.call(ctx, version.Key, func() {
		if readsBody {
			d.bodyCount++
		}
		if version.Stamp >= d.versions[name].Stamp {
			d.versions[name] = next
		}
	})
}

// DeleteVersion leaves a tombstone.
func (d *Destination) DeleteVersion(ctx context.Context, name object.VersionName, _ object.DeletedState, stamp uint64) error {
	return d.call(ctx, name.Key, func() {
		if version := d.versions[name]; stamp >= version.Stamp {
			version.Key, version.Sequence, version.Stamp, version.IsDeleted = name.Key, name.Sequence, stamp, true
			d.versions[name] = version
		}
	})
}

// Compare compares the attributes.
func (d *Destination) Compare(ctx context.Context, versions []*destination.Version) (areDifferent []bool, err error) {
	err = d.call(ctx, "", func() {
		for _, version := range versions {
			own, isKnown := d.versions[object.VersionName{Key: version.Key, Sequence: version.Sequence}]
			areDifferent = append(areDifferent, !isKnown || own.IsDeleted || !slices.Equal(codec.Marshal(own.Attributes), codec.Marshal(version.Attributes)))
		}
	})
	return areDifferent, err
}

// ListVersions has one page.
func (d *Destination) ListVersions(ctx context.Context, _ string) (versions []destination.ListedVersion, nextMarker string, err error) {
	err = d.call(ctx, "", func() {
		for _, version := range d.versions {
			if !version.IsDeleted {
				versions = append(versions, destination.ListedVersion{Key: version.Key, Sequence: version.Sequence, HasVersionID: version.HasVersionID})
			}
		}
	})
	return versions, "", err
}

// PutSettings keeps the highest revision.
func (d *Destination) PutSettings(ctx context.Context, source *cluster.Bucket) error {
	return d.call(ctx, "", func() {
		if source.Revision >= d.settings.Revision {
			d.settings = *source
		}
	})
}

// PutCompleteTime keeps the last time.
func (d *Destination) PutCompleteTime(ctx context.Context, completeTime time.Time) error {
	return d.call(ctx, "", func() { d.completeTime = completeTime })
}

// DestinationState is a copy of the state of a Destination.
type DestinationState struct {
	// Versions includes the deleted ones.
	Versions map[object.VersionName]ReplicatedVersion
	// BodyCount counts the transfers of content.
	BodyCount    int
	Settings     cluster.Bucket
	CompleteTime time.Time
}

// GetState reads all of it at one instant.
func (d *Destination) GetState() DestinationState {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return DestinationState{maps.Clone(d.versions), d.bodyCount, d.settings, d.completeTime}
}

// LoseVersions forgets the versions of key.
func (d *Destination) LoseVersions(key string) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	maps.DeleteFunc(d.versions, func(name object.VersionName, _ ReplicatedVersion) bool { return name.Key == key })
}
