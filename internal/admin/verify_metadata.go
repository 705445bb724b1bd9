package admin

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/scrub"
)

// listMetadataCursors returns a cursor for the files of each node with a voter, and for the state of each group.
// A nodeName that is not empty selects that node and its groups.
func listMetadataCursors(o *health.Observation, nodeName string) (cursors []adminapi.VerifyCursor) {
	fileCursors := map[uint64]adminapi.VerifyCursor{}
	for _, group := range o.ListGroups() {
		voters := slices.DeleteFunc(listCursors(o.Map, group), func(voter adminapi.VerifyCursor) bool { return nodeName != "" && voter.Node != nodeName })
		for index, voter := range voters {
			files := adminapi.VerifyCursor{Kind: adminapi.VerifyFiles, Node: voter.Node, NodeID: voter.NodeID}
			if report := o.Reports[cluster.NodeID(voter.NodeID)]; report != nil {
				files.LatestSalvage = &report.LatestSalvage
			}
			fileCursors[voter.NodeID] = files
			// The node only selects the queue, which spreads the comparisons over the nodes.
			if index == int(group.ID)%len(voters) {
				cursors = append(cursors, adminapi.VerifyCursor{Kind: adminapi.VerifyState, Node: voter.Node, NodeID: voter.NodeID, Shard: voter.Shard})
			}
		}
	}
	return slices.AppendSeq(cursors, maps.Values(fileCursors))
}

func (step *verifyStep) verifyFile(ctx context.Context, cursor *adminapi.VerifyCursor) (isDone bool, err error) {
	request := &scrub.FileRequest{Cursor: cursor.FileCursor}
	result, err := retryPage(ctx, func(ctx context.Context) (*scrub.FileResult, error) {
		return scrub.VerifyFile.Call(ctx, step.server.config.Endpoint, cluster.NodeID(cursor.NodeID), request)
	})
	if err != nil {
		return false, err
	}
	step.mutex.Lock()
	defer step.mutex.Unlock()
	step.verification.MetadataByteCount += result.ByteCount
	if result.Damage != "" || cursor.LatestSalvage != nil && *cursor.LatestSalvage != result.LatestSalvage {
		step.addBadMetadata(adminapi.BadMetadata{Node: cursor.Node, Damage: cmp.Or(result.Damage, result.LatestSalvage)})
	}
	cursor.FileCursor = result.Next
	return result.Next == 0, nil
}

func (step *verifyStep) compareState(ctx context.Context, cursor *adminapi.VerifyCursor) (isDone bool, err error) {
	group := cluster.GroupID(cursor.Shard)
	electionDeadline := time.Now().Add(electionTimeout)
	page, err := retryPage(ctx, func(ctx context.Context) (scrub.Comparison, error) {
		for {
			page, err := step.server.compareOnLeader(ctx, group, cursor.Start, electionDeadline)
			if err != nil {
				return nil, err
			}
			err = step.recordComparison(cursor, page)
			if err == nil || !page.HasLeaderlessVoter() || !time.Now().Before(electionDeadline) || !async.Sleep(ctx, pageRetryDelay) {
				return page, err
			}
		}
	})
	if err != nil {
		return false, err
	}
	cursor.Start = page.GetNext()
	return len(cursor.Start) == 0, nil
}

// compareOnLeader retries until deadline, each time with the newest placement of group: a move can hand the
// leadership to a node that the map of the step does not name.
func (s *Server) compareOnLeader(ctx context.Context, group cluster.GroupID, start []byte, deadline time.Time) (scrub.Comparison, error) {
	for {
		placement := s.config.Control.GetMap().GetPlacement(group)
		if placement == nil {
			return nil, fmt.Errorf("the cluster has no group %s", group)
		}
		page, err := scrub.ComparePage(ctx, s.config.Endpoint, placement.ListHosts(), group, start)
		if err == nil || !time.Now().Before(deadline) || !async.Sleep(ctx, pageRetryDelay) {
			return page, err
		}
		// This updates the map that GetMap returns.
		if _, _, err := s.observer.GetNewestMap(ctx); err != nil {
			return nil, err
		}
	}
}

// recordComparison lists the voters that differ. It returns the error of a selected voter that gave no digest.
func (step *verifyStep) recordComparison(cursor *adminapi.VerifyCursor, page scrub.Comparison) error {
	step.mutex.Lock()
	defer step.mutex.Unlock()
	for _, suspect := range page.ListSuspects() {
		step.addBadMetadata(adminapi.BadMetadata{
			Node: health.GetNodeName(step.clusterMap, suspect.Node()), Group: cluster.GroupID(cursor.Shard).String(),
			Damage: "the state differs from that of another voter",
		})
	}
	for _, digest := range page {
		name := health.GetNodeName(step.clusterMap, digest.Replica.Node())
		if selected := step.verification.Node; digest.Error != "" && (selected == "" || selected == name) {
			cursor.Node, cursor.NodeID = name, uint64(digest.Replica.Node())
			return fmt.Errorf("compare the state: %s", digest.Error)
		}
	}
	return nil
}

// addBadMetadata requires step.mutex.
func (step *verifyStep) addBadMetadata(bad adminapi.BadMetadata) {
	if v := step.verification; len(v.BadMetadata) < adminapi.MaxListedBadCopies && !slices.Contains(v.BadMetadata, bad) {
		v.BadMetadata = append(v.BadMetadata, bad)
	}
}
