package control

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// maxOutagePeerCount bounds the nodes that a new control leader asks about outages.
const maxOutagePeerCount = 16

const (
	// outageSaveInterval is how often a node saves the ages of the outages that have yet to make a node lost.
	outageSaveInterval = 5 * time.Second
	// startupAllowance is the time that a restored outage leaves its node at least, which may be starting along with this one.
	startupAllowance = 10 * time.Second
)

func makeOutagesKey() []byte { return metastore.SpaceControl.MakeNamedKey("outages") }

var outagesMethod = peer.Method[peer.Empty, []outageAge]{Name: "control.outages", Class: transport.ClassMetadata}

// outage identifies one period in which a node is down. DownUnixMilli is not compared with a clock.
type outage struct {
	Node          cluster.NodeID `cbor:"1,keyasint,omitempty"`
	DownUnixMilli int64          `cbor:"2,keyasint,omitempty"`
}

// outageAge says how long a process has known an outage.
type outageAge struct {
	Outage outage        `cbor:"1,keyasint"`
	Age    time.Duration `cbor:"2,keyasint,omitempty"`
}

// outageTracker times outages on the monotonic clock. Every storage node has one, so that the timeouts outlast a
// control leader. The time during which the node does not run does not count.
type outageTracker struct {
	mutex      sync.Mutex
	mapVersion uint64
	startTimes map[outage]time.Time
}

// observeMap ignores a nil map and one that is not the newest so far.
func (t *outageTracker) observeMap(m *cluster.Map) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if m == nil || m.Version <= t.mapVersion {
		return
	}
	startTimes := map[outage]time.Time{}
	for id, node := range m.Nodes {
		if key := (outage{id, node.DownUnixMilli}); node.IsDown && node.State != cluster.NodeGone {
			startTimes[key] = cmp.Or(t.startTimes[key], time.Now())
		}
	}
	t.mapVersion, t.startTimes = m.Version, startTimes
}

func (t *outageTracker) listAges() (ages []outageAge) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for key, startTime := range t.startTimes {
		ages = append(ages, outageAge{key, time.Since(startTime)})
	}
	return ages
}

// mergeAges moves the start of each current outage back to what a peer reports.
func (t *outageTracker) mergeAges(ages []outageAge) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, reported := range ages {
		if startTime, isCurrent := t.startTimes[reported.Outage]; isCurrent && time.Since(startTime) < reported.Age {
			t.startTimes[reported.Outage] = time.Now().Add(-reported.Age)
		}
	}
}

// listDownNodes returns the nodes that have been down for at least duration.
func (t *outageTracker) listDownNodes(duration time.Duration) (nodes []cluster.NodeID) {
	for _, known := range t.listAges() {
		if known.Age >= duration {
			nodes = append(nodes, known.Outage.Node)
		}
	}
	return nodes
}

// restoreOutages continues the outages of the local map from the ages that an earlier process has saved.
func (l *leader) restoreOutages() {
	var ages []outageAge
	if _, err := metastore.GetRow(l.config.Metadata, makeOutagesKey(), &ages); err != nil {
		l.config.Logger.Warn("load the ages of the outages", "error", err)
	}
	m := l.GetMap()
	for index := range ages {
		ages[index].Age = min(ages[index].Age, m.Settings.ReplaceAfter-startupAllowance)
	}
	l.outages.observeMap(m)
	l.outages.mergeAges(ages)
}

// runOutageSaves writes only while a node that is down can still become lost.
func (l *leader) runOutageSaves() {
	for async.WaitForTick(l.ctx, outageSaveInterval) {
		m := l.GetMap()
		ages := slices.DeleteFunc(l.outages.listAges(), func(known outageAge) bool {
			node := m.Nodes[known.Outage.Node]
			return node == nil || node.State == cluster.NodeLost || node.IsInMaintenance
		})
		if len(ages) == 0 {
			continue
		}
		if err := l.config.Metadata.Set(makeOutagesKey(), codec.Marshal(ages), pebble.Sync); err != nil {
			l.config.Logger.Warn("save the ages of the outages", "error", err)
		}
	}
}

func (l *leader) handleOutages(context.Context, cluster.NodeID, *peer.Empty) (*[]outageAge, error) {
	return new(l.outages.listAges()), nil
}

// adoptPeerOutages asks some peers once per term, because this process may have started after an outage.
func (r *reconciler) adoptPeerOutages(ctx context.Context, m *cluster.Map) {
	if r.hasPeerOutages = r.hasPeerOutages || len(r.outages.listAges()) == 0; r.hasPeerOutages {
		return
	}
	peers := slices.DeleteFunc(listNodes(m, isStorageNodeUp), func(id cluster.NodeID) bool {
		return id == r.self.ID || r.services.Endpoint.IsSuspected(id)
	})
	r.hasPeerOutages = slices.Contains(async.Map(peers[:min(len(peers), maxOutagePeerCount)], func(id cluster.NodeID) bool {
		ages, err := callNode(ctx, r.localNode, outagesMethod, id, usageTimeout, &peer.Empty{})
		if err == nil {
			r.outages.mergeAges(*ages)
		}
		return err == nil
	}), true)
}
