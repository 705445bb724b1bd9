package recovery

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// describeDiscardedMaps adds to the plan of p what the other heads of survey have and the recovered map will lack.
func (s *Service) describeDiscardedMaps(ctx context.Context, survey *control.Survey, p *proposal) {
	if len(p.maps.Discarded) == 0 {
		return
	}
	plan, o := &p.recovery.RecoveryPlan, p.observation
	var merged *cluster.Map
	merged, plan.Restrictions = control.MergeRestrictions(o.Map, p.maps.Discarded)
	objectCounts, isPartial := s.config.CountObjects(ctx, o)
	describeObjects := func(bucket cluster.BucketID) string {
		if count := english.Plural(int(objectCounts[bucket]), "object", ""); !isPartial {
			return count
		}
		return "its objects"
	}
	for _, head := range survey.Heads {
		if head.Map == p.maps.Kept.Map {
			continue
		}
		discarded := adminapi.DiscardedMap{Differences: listDifferences(merged, head.Map, describeObjects)}
		for _, node := range survey.ListHolders(head, p.maps.Kept) {
			discarded.Nodes = append(discarded.Nodes, health.GetNodeName(head.Map, node))
		}
		slices.SortFunc(discarded.Nodes, health.CompareNodeNames)
		plan.DiscardedMaps = append(plan.DiscardedMaps, discarded)
	}
	if shards := o.ListSplitShards(); len(shards) > 0 {
		plan.Conflicts = append(plan.Conflicts, "The voters of these shards were restored to before a move, so each has two histories: "+
			strings.Join(shards, " ")+". They will stop, and their recovery keeps the writes of one. Back up the objects that were written since the restore first, and repeat the dry run afterwards.")
	}
}

// listDifferences returns a sentence for each bucket, key, setting and removal that discarded has and m lacks.
func listDifferences(m, discarded *cluster.Map, describeObjects func(cluster.BucketID) string) []string {
	differences := []string{}
	add := func(format string, values ...any) { differences = append(differences, fmt.Sprintf(format, values...)) }
	for name, bucket := range discarded.Buckets {
		switch own := m.Buckets[name]; {
		case own == nil:
			add("Bucket %q is lost with %s, until an import restores it.", name, describeObjects(bucket.ID))
		case own.ID != bucket.ID:
			add("Bucket %q is lost with %s. The kept history has another bucket of that name, which prevents its import.", name, describeObjects(bucket.ID))
		case !bytes.Equal(encodeBucketSettings(*own), encodeBucketSettings(*bucket)):
			add("Bucket %q has other settings.", name)
		}
		if own := m.Buckets[name]; own != nil && own.ID == bucket.ID && bucket.HasPublicObjects && !own.HasPublicObjects {
			add("The objects of bucket %q with the ACL public-read are private, until any of its objects gets that ACL.", name)
		}
	}
	for id, key := range discarded.AccessKeys {
		switch own := m.AccessKeys[id]; {
		case own == nil && !control.HasRevoked(m, discarded, key):
			add("Access key %s (%q) is lost, until an import restores it.", id, key.Name)
		case own != nil && !bytes.Equal(codec.Marshal(own), codec.Marshal(key)):
			add("Access key %s (%q) has another secret or other rights.", id, key.Name)
		}
	}
	if m.Settings != discarded.Settings {
		add("The cluster's settings differ.")
	}
	for id, node := range discarded.Nodes {
		if own := m.Nodes[id]; own == nil && !discarded.IsGone(id) {
			add("Node %s at %s is no member, and is excluded when it runs.", node.Name, node.PeerAddress)
		} else if own != nil && node.IsRemoved && !m.IsGone(id) {
			add("The removal of %s is undone.", node.Name)
		}
	}
	slices.Sort(differences)
	return differences
}

// encodeBucketSettings omits the state of the operations on bucket.
func encodeBucketSettings(bucket cluster.Bucket) []byte {
	bucket.Versioning, bucket.PendingVersioning = bucket.GetTargetVersioning(), cluster.VersioningOff
	bucket.Revision, bucket.DeletionAttempt = 0, 0
	bucket.HasPendingSettings, bucket.IsDeletionCanceled, bucket.HasPublicObjects = false, false, false
	return codec.Marshal(&bucket)
}
