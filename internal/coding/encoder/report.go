package encoder

import (
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/shard"
)

// ShardReport is what one replica's rows say about erasure coding.
type ShardReport struct {
	Shard cluster.GroupID                      `cbor:"1,keyasint,omitempty"`
	State shard.CodingState                    `cbor:"2,keyasint"`
	Usage map[cluster.CodeID]shard.StripeUsage `cbor:"3,keyasint,omitempty"`
	// StallReason says why the leader's latest round has coded nothing. It is empty otherwise, and on a follower.
	StallReason string `cbor:"4,keyasint,omitempty"`
}

// BuildReports describes the node's replicas of the shards that use erasure coding. It asks no peer.
func (s *Service) BuildReports() (reports []ShardReport, err error) {
	for _, group := range s.config.Host.ListGroups() {
		report := ShardReport{Shard: group.ID(), State: getState(group).Coding, StallReason: s.getStallReason(group)}
		if report.State == (shard.CodingState{}) {
			continue
		}
		if err := shard.ReadStripes(s.config.Repair.GetStore().Metadata, group.ID(), func(r shard.StripeReader) {
			report.State, report.Usage = r.GetState().Coding, r.GetUsage()
		}); err != nil {
			return nil, err
		}
		reports = append(reports, report)
	}
	return reports, nil
}
