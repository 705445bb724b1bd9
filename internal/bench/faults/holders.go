package faults

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/bench/history"
	"github.com/kavrel/kavrel/internal/bench/recording"
	"github.com/kavrel/kavrel/internal/localcluster"
)

const (
	// codingZoneCount zones give each shard one voter in each, so that a healed cluster survives the loss of two zones' bodies.
	codingZoneCount = 3
	// minAutomaticCodeNodeCount is the size from which `erasure-code auto` has a code.
	minAutomaticCodeNodeCount = 8
	holderFlipCount           = 300
)

func (s *site) selectCode(ctx context.Context) (err error) {
	if len(s.bed.ListNodes()) < minAutomaticCodeNodeCount {
		_, err = s.bed.RunAdminCommand(ctx, "config", "set", "erasure-code", "2+1")
	}
	return err
}

// damageHolders wipes or corrupts the body disks of M nodes at once. It returns without waiting for their rebuild.
// No client may write meanwhile, because a new body can be on two nodes only.
func (r *run) damageHolders(ctx context.Context, s *site) error {
	var coding *adminapi.CodingSummary
	if err := recording.WaitUntil(ctx, r.config.Testbed.HealTimeout, func() error {
		status, err := recording.CallAdmin(ctx, &s.Site, adminapi.GetStatus, &adminapi.Empty{})
		if err != nil {
			return err
		}
		if coding = status.Coding; coding == nil || coding.ChunkCount == 0 {
			return fmt.Errorf("%w: no chunk is coded: %+v", history.ErrInconclusive, coding)
		}
		return nil
	}); err != nil {
		return err
	}
	var dataCount, parityCount int
	if _, err := fmt.Sscanf(coding.Code, "%d+%d", &dataCount, &parityCount); err != nil {
		return fmt.Errorf("parse code %q: %w", coding.Code, err)
	}
	if err := s.bed.WaitHealed(ctx, r.config.Testbed.HealTimeout); err != nil {
		return err
	}
	intactZone := s.bed.GetNode(r.random.IntN(codingZoneCount)).Zone
	nodes := slices.DeleteFunc(slices.Clone(s.targets), func(node *localcluster.Node) bool { return node.Zone == intactZone })
	r.random.Shuffle(len(nodes), func(first, second int) { nodes[first], nodes[second] = nodes[second], nodes[first] })
	var err error
	for index, node := range nodes[:min(parityCount, len(nodes))] {
		isCorrupted := index > 0 && r.random.IntN(3) == 0
		r.logf("%s site: %d chunks have the code %s; %s loses its bodies, by corruption: %t", s.name, coding.ChunkCount, coding.Code, node.Name, isCorrupted)
		if r.addCount("damaged_holders", 1); isCorrupted {
			_, corruptErr := node.CorruptBodies(r.random, holderFlipCount)
			err = errors.Join(err, corruptErr)
		} else {
			err = errors.Join(err, node.WipeBodies())
		}
	}
	r.addCount("coded_chunks_at_damage", int(coding.ChunkCount))
	return errors.Join(err, s.bed.Start(ctx))
}
