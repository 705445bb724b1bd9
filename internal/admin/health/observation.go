// Package health derives the state of a cluster from the reports of its nodes. It performs no I/O.
package health

import (
	"errors"
	"fmt"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/coding/encoder"
	"github.com/kavrel/kavrel/internal/coding/holder"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/control/placement"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/repair"
	"github.com/kavrel/kavrel/internal/replica"
)

// NodeReport is what one node says about itself.
type NodeReport struct {
	Release string `cbor:"1,keyasint,omitempty"`
	// ClockUnixMilli is the node's wall clock as it sent the report, and ReceivedUnixMilli the observer's on receipt.
	ClockUnixMilli    int64 `cbor:"30,keyasint,omitempty"`
	ReceivedUnixMilli int64 `cbor:"31,keyasint,omitempty"`
	// MapVersion is zero until the node has a map.
	MapVersion uint64                `cbor:"2,keyasint,omitempty"`
	Replicas   []replica.Report      `cbor:"3,keyasint,omitempty"`
	Repair     repair.Status         `cbor:"4,keyasint"`
	Disks      []adminapi.DiskStatus `cbor:"5,keyasint,omitempty"`

	MetadataVolume *adminapi.MetadataVolume `cbor:"20,keyasint,omitempty"`
	// Usage is nil on a gateway-only node.
	Usage *placement.Usage `cbor:"35,keyasint,omitempty"`
	// LatestSalvage changes whenever the node has replaced damaged metadata.
	LatestSalvage string `cbor:"15,keyasint,omitempty"`
	// QuarantineFileCount is the number of quarantined replicas whose rows the node keeps.
	QuarantineFileCount int `cbor:"44,keyasint,omitempty"`
	// IntactFileCount is the number of those that are undamaged replicas of an earlier incarnation.
	IntactFileCount int `cbor:"45,keyasint,omitempty"`
	// UnprovenLogs are those with writes that their shards may lack.
	UnprovenLogs []adminapi.UnprovenLog `cbor:"160,keyasint,omitempty" since:"4"`
	// BodyShards are the shards of which the node has a body, with or without a replica. A space of fragments counts as a shard.
	BodyShards []cluster.GroupID `cbor:"46,keyasint,omitempty"`
	// SlowNodes are the peers that the node avoids as slow.
	SlowNodes map[cluster.NodeID]transport.SlowNode `cbor:"50,keyasint,omitempty"`
	// FailedLinks are the nodes with which the node cannot exchange full-sized packets.
	FailedLinks []cluster.NodeID `cbor:"190,keyasint,omitempty" since:"5"`
	// IsStopping means that the node has begun a clean stop. Below cluster.Version5, only its replicas report that.
	IsStopping bool `cbor:"202,keyasint,omitempty" since:"5"`
	// Duplicates are the peers of which the node has refused a second process.
	Duplicates map[cluster.NodeID]transport.Duplicate `cbor:"51,keyasint,omitempty"`
	// IsMetadataDiskHung means that the node fails its liveness probes because a log sync does not end.
	IsMetadataDiskHung bool `cbor:"60,keyasint,omitempty"`
	// ForeignNodes are the peers whose maps end with another recovery than the node's.
	ForeignNodes []transport.ForeignNode `cbor:"150,keyasint,omitempty" since:"4"`
	// MetadataEncryption is nil on a node without a metadata key.
	MetadataEncryption *adminapi.MetadataEncryption `cbor:"230,keyasint,omitempty" since:"4"`
	// RecentAuditDropCount is the result of audit.Log.CountRecentDrops.
	RecentAuditDropCount int64 `cbor:"231,keyasint,omitempty" since:"5"`
	// Slots are those that the node holds, and CodedShards its replicas that use erasure coding.
	Slots       []holder.SlotReport   `cbor:"200,keyasint,omitempty" since:"5"`
	CodedShards []encoder.ShardReport `cbor:"201,keyasint,omitempty" since:"5"`
	// IsExcluded means that a recovery has excluded the node.
	IsExcluded bool `cbor:"151,keyasint,omitempty" since:"4"`
}

// Observation is one round of reports.
type Observation struct {
	// Time is when the round began.
	Time time.Time
	// Map is never nil.
	Map *cluster.Map
	// IsMapCurrent means that the control group confirmed Map after the round began.
	IsMapCurrent bool
	Reports      map[cluster.NodeID]*NodeReport
	// Errors has an entry for each node that was asked and did not answer.
	Errors map[cluster.NodeID]error
	// OmitsFragments means that only replicas were asked.
	OmitsFragments bool
	// Exclusion is nil unless a recovery has excluded the observing node.
	Exclusion *control.Exclusion
	// IsMapForked means that the observing node serves no client, because the control group is excluded or has another history.
	IsMapForked bool
	// IsHistoryExcluded means that the observing node or a control voter is excluded. Only the plan of a recovery sets it.
	IsHistoryExcluded bool
}

// FormatClusterID returns id as operators see it.
func FormatClusterID(id cluster.ID) string { return fmt.Sprintf("%016x", uint64(id)) }

// FormatRecoveryID returns id as operators see it, or "" for zero.
func FormatRecoveryID(id cluster.RecoveryID) string {
	if id == 0 {
		return ""
	}
	return id.String()
}

// GetNodeName returns the name of node, or its ID if m does not know it.
func GetNodeName(m *cluster.Map, node cluster.NodeID) string {
	if record := m.Nodes[node]; record != nil {
		return record.Name
	}
	return node.String()
}

// IsGone reports whether node will never answer again, even if the control group has not noticed its wipe yet.
func (o *Observation) IsGone(node cluster.NodeID) bool {
	return o.Map.IsGone(node) || errors.Is(o.Errors[node], transport.ErrReplaced)
}

func (o *Observation) getName(node cluster.NodeID) string { return GetNodeName(o.Map, node) }

// ListGroups returns the control group and then every shard.
func (o *Observation) ListGroups() []*Group {
	reports := o.indexReports()
	groups := make([]*Group, 0, len(o.Map.Shards)+1)
	for id := range o.Map.IteratePlacements {
		groups = append(groups, o.newGroup(id, reports[id]))
	}
	return groups
}

// GetGroup returns one group of the map.
func (o *Observation) GetGroup(id cluster.GroupID) *Group {
	return o.newGroup(id, o.indexReports()[id])
}

func (o *Observation) indexReports() map[cluster.GroupID][]*replica.Report {
	reports := map[cluster.GroupID][]*replica.Report{}
	for node, nodeReport := range o.Reports {
		for index := range nodeReport.Replicas {
			if report := &nodeReport.Replicas[index]; report.ID != 0 && !o.Map.IsGone(node) {
				reports[report.Group] = append(reports[report.Group], report)
			}
		}
	}
	return reports
}
