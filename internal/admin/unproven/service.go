// Package unproven compares the log entries that former replicas have kept with their shards. It deletes a log whose
// writes the shard has, and reports the others, which only an operator discards.
package unproven

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/shardclient"
)

const (
	comparisonInterval = 10 * time.Second
	// A page ends with the entry that exceeds pageWriteCount lacking writes or pageDuration.
	pageWriteCount = 256
	pageDuration   = 5 * time.Second
)

// The methods that run on the node with the log. They need cluster.Version4.
var (
	ListWritesMethod = peer.Method[adminapi.UnprovenRequest, adminapi.UnprovenWrites]{Name: "admin.list-unproven", Class: transport.ClassMetadata}
	DiscardMethod    = peer.Method[adminapi.UnprovenLog, adminapi.Empty]{Name: "admin.discard-unproven", Class: transport.ClassMetadata}
)

// Config configures New.
type Config struct {
	// Name is the node's name.
	Name     string
	Endpoint *peer.Endpoint
	Maps     cluster.MapSource
	Host     *multiraft.Host
	Shards   *shardclient.Client
	Logger   *slog.Logger
}

// Service looks after the unproven logs of one storage node.
type Service struct {
	config Config
	mutex  sync.Mutex
	// keptLogs has the logs that a comparison has not deleted. The shard has the writes before the index of each.
	keptLogs map[multiraft.UnprovenLog]uint64
}

// New registers the peer methods. Call it before the endpoint starts.
func New(config Config) *Service {
	s := &Service{config: config, keptLogs: map[multiraft.UnprovenLog]uint64{}}
	ListWritesMethod.Handle(config.Endpoint, s.handleListWrites)
	DiscardMethod.Handle(config.Endpoint, s.handleDiscard)
	return s
}

// Run compares the node's logs with their shards until ctx ends.
func (s *Service) Run(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = async.Sleep(ctx, comparisonInterval) {
		logs, err := s.config.Host.ListUnprovenLogs()
		if err == nil {
			s.mutex.Lock()
			maps.DeleteFunc(s.keptLogs, func(log multiraft.UnprovenLog, _ uint64) bool { return !slices.Contains(logs, log) })
			s.mutex.Unlock()
		}
		for _, log := range logs {
			err = errors.Join(err, s.compareLog(ctx, log))
		}
		if err != nil && ctx.Err() == nil {
			s.config.Logger.Warn("could not compare unproven log entries with their shard", "error", err)
		}
	}
}

// compareLog deletes log if its shard has every write of it.
func (s *Service) compareLog(ctx context.Context, log multiraft.UnprovenLog) (err error) {
	s.mutex.Lock()
	firstIndex, isKnown := s.keptLogs[log]
	s.mutex.Unlock()
	isKept := log.HasState()
	if !isKept {
		err = s.scanLackingWrites(ctx, log, firstIndex, func(index uint64, writes []adminapi.UnprovenWrite) bool {
			firstIndex, isKept = index, len(writes) > 0
			return !isKept
		})
	}
	if !isKept && err == nil {
		return s.deleteLog(log)
	}
	if !isKnown && err == nil {
		s.config.Logger.Warn("a former replica has writes that its shard may lack; see `kavrel unproven list`", "shard", log.Group.String())
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.keptLogs[log] = firstIndex
	return err
}

func (s *Service) deleteLog(log multiraft.UnprovenLog) error {
	if err := s.config.Host.DeleteUnprovenLog(log); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.keptLogs, log)
	return nil
}

// scanLackingWrites passes the writes that the shard lacks of each entry from firstIndex on to visit, until that returns false.
func (s *Service) scanLackingWrites(ctx context.Context, log multiraft.UnprovenLog, firstIndex uint64, visit func(index uint64, writes []adminapi.UnprovenWrite) bool) error {
	clusterMap := s.config.Maps.GetMap()
	if clusterMap == nil || clusterMap.GetPlacement(log.Group) == nil {
		return fmt.Errorf("the node has no cluster map with shard %s", log.Group)
	}
	query := func(ctx context.Context, query *object.Query) (*object.QueryResult, error) {
		// A split may have moved the key since.
		if bucket := clusterMap.Buckets[getBucketName(clusterMap, query.Bucket)]; bucket != nil {
			return s.config.Shards.Query(ctx, shardclient.SelectKey(bucket, query.Key), query)
		}
		return s.config.Shards.Query(ctx, shardclient.SelectShard(log.Group), query)
	}
	return s.config.Host.ScanUnprovenLog(log, firstIndex, func(index uint64, data []byte) (bool, error) {
		command, err := object.DecodeEntry(data)
		if err != nil {
			return false, fmt.Errorf("decode entry %d of shard %s: %w", index, log.Group, err)
		}
		writes, err := listLackingWrites(ctx, query, command)
		if err != nil {
			return false, fmt.Errorf("query shard %s: %w", log.Group, err)
		}
		for offset := range writes {
			writes[offset].Index, writes[offset].Bucket, writes[offset].UnixMilli = index, getBucketName(clusterMap, command.Bucket.ID), command.UnixMilli
		}
		return visit(index, writes), nil
	})
}

func getBucketName(clusterMap *cluster.Map, id cluster.BucketID) string {
	for name, bucket := range clusterMap.Buckets {
		if bucket.ID == id {
			return name
		}
	}
	return fmt.Sprintf("(ID %d)", id)
}

// ListKeptLogs returns the logs that are left after a comparison, in no order.
func (s *Service) ListKeptLogs() (logs []adminapi.UnprovenLog) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for log := range s.keptLogs {
		logs = append(logs, adminapi.UnprovenLog{
			Node: s.config.Name, Shard: uint32(log.Group), FirstIndex: log.FirstIndex, FirstSavedIndex: log.FirstSavedIndex,
			LastIndex: log.Last.Index, LastTerm: log.Last.Term,
		})
	}
	return logs
}

func parseLog(log adminapi.UnprovenLog) multiraft.UnprovenLog {
	return multiraft.UnprovenLog{
		Group: cluster.GroupID(log.Shard), FirstIndex: log.FirstIndex, FirstSavedIndex: log.FirstSavedIndex,
		Last: multiraft.EntryID{Term: log.LastTerm, Index: log.LastIndex},
	}
}

func (s *Service) handleListWrites(ctx context.Context, _ cluster.NodeID, request *adminapi.UnprovenRequest) (*adminapi.UnprovenWrites, error) {
	page, startTime := &adminapi.UnprovenWrites{}, time.Now()
	return page, s.scanLackingWrites(ctx, parseLog(request.Log), request.FirstIndex, func(index uint64, writes []adminapi.UnprovenWrite) bool {
		if page.Writes = append(page.Writes, writes...); len(page.Writes) >= pageWriteCount || time.Since(startTime) >= pageDuration {
			page.NextIndex = index + 1
		}
		return page.NextIndex == 0
	})
}

func (s *Service) handleDiscard(_ context.Context, _ cluster.NodeID, log *adminapi.UnprovenLog) (*adminapi.Empty, error) {
	return &adminapi.Empty{}, s.deleteLog(parseLog(*log))
}
