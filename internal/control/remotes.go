package control

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

const maxRemoteCount = 100

// remoteChange stores Next under Name, or deletes that record if Next is nil.
type remoteChange struct {
	Name string          `cbor:"1,keyasint,omitempty"`
	Next *cluster.Remote `cbor:"2,keyasint,omitzero"`
	// IsNew refuses the change if the name is in use.
	IsNew bool `cbor:"3,keyasint,omitempty"`
}

// PutRemote stores a remote, and returns once every live node knows it. If isNew, a name in use gets ErrConflict.
func (c *Client) PutRemote(ctx context.Context, remote *cluster.Remote, isNew bool) error {
	return c.executeAndConfirm(ctx, &command{RequiredVersion: cluster.Version5, SetRemote: &remoteChange{remote.Name, remote, isNew}})
}

// RemoveRemote deletes a remote. It returns ErrConflict while a bucket is replicated to it.
func (c *Client) RemoveRemote(ctx context.Context, name string) error {
	return c.executeAndConfirm(ctx, &command{RequiredVersion: cluster.Version5, SetRemote: &remoteChange{Name: name}})
}

func (u *update) setRemote(change *remoteChange) *refusal {
	switch exists := u.m.Remotes[change.Name] != nil; {
	case exists && change.IsNew:
		return newRefusal(ErrConflict, "remote %q exists; add --replace to change it", change.Name)
	case !exists && change.Next == nil:
		return newRefusal(ErrInvalidArgument, "remote %q does not exist", change.Name)
	case !exists && len(u.m.Remotes) >= maxRemoteCount:
		return newRefusal(ErrInvalidArgument, "the cluster has %d remotes, which is the limit", len(u.m.Remotes))
	}
	for _, name := range slices.Sorted(maps.Keys(u.m.Buckets)) {
		if replication := u.m.Buckets[name].Replication; change.Next == nil && replication != nil && replication.Remote == change.Name {
			return newRefusal(ErrConflict, "bucket %q is replicated to remote %q", name, change.Name)
		}
	}
	u.Remotes[change.Name] = change.Next
	return nil
}

// importRemotes adds those of an export that the cluster lacks.
func (u *update) importRemotes(remotes map[string]*cluster.Remote) *refusal {
	for name, remote := range remotes {
		if remote == nil || remote.Name != name {
			return newRefusal(ErrInvalidArgument, "the export has a remote without its name")
		}
		if u.m.Remotes[name] == nil {
			u.Remotes[name] = remote
		}
	}
	return nil
}

// mergeReplicaRoles keeps the fence of a promotion, a read-only state and the longer undelete period.
// It makes no bucket writable and approves no source.
func mergeReplicaRoles(m, other *cluster.Map) (effects []string) {
	for name, own := range m.Buckets {
		theirs := other.Buckets[name]
		if theirs == nil || theirs.ID != own.ID {
			continue
		}
		merged := *own
		if theirs.GetUndeleteDays() > own.GetUndeleteDays() {
			merged.UndeleteDays, m.Buckets[name] = theirs.UndeleteDays, &merged
			effects = append(effects, fmt.Sprintf("Bucket %q keeps deleted versions for %d days, as in the other history.", name, theirs.GetUndeleteDays()))
		}
		isSourceFenced := own.GetSource() != "" && own.GetSource() != theirs.GetSource() && theirs.Term > own.Term
		if isDemoted := own.Replica == nil && theirs.Replica != nil && theirs.Term >= own.Term; isSourceFenced || isDemoted {
			merged.Replica, merged.Term, merged.FormerSource, m.Buckets[name] = &cluster.Replica{}, theirs.Term, theirs.FormerSource, &merged
			if theirs.GetSource() != "" {
				// That source writes in theirs.Term, and the promotion of a bucket without a source takes no term.
				merged.Term += cluster.TermsPerPromotion
			}
			effects = append(effects, fmt.Sprintf("Bucket %q is read-only and accepts no source, because the other history has changed its role in a replication.", name))
		}
	}
	return effects
}
