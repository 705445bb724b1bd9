package admin

import (
	"cmp"
	"context"
	"hash/crc32"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/admin/observer"
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/control/splitplan"
	"github.com/kavrel/kavrel/internal/erasure"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/policy"
)

// CreateBucket creates a bucket with the request's Name and PrefixDepth.
func (s *Server) CreateBucket(ctx context.Context, request *adminapi.Bucket) (*adminapi.Bucket, error) {
	if err := object.ValidateNewBucket(request.Name, request.PrefixDepth); err != nil {
		return nil, err
	}
	bucket, err := s.config.Control.CreateBucket(ctx, nil, cluster.Bucket{Name: request.Name, PrefixDepth: request.PrefixDepth})
	if err != nil {
		return nil, err
	}
	return new(describeBucket(bucket)), nil
}

// DeleteBucket deletes an empty bucket, as the S3 operation does.
func (s *Server) DeleteBucket(ctx context.Context, request *adminapi.DeleteBucketRequest) (*adminapi.Empty, error) {
	if err := s.config.Control.CheckMap(); err != nil {
		return nil, err
	}
	return &adminapi.Empty{}, s.config.Gateway.DeleteBucket(ctx, nil, request.Name)
}

// ListBuckets returns the buckets in name order, with their usage.
func (s *Server) ListBuckets(ctx context.Context, _ *adminapi.Empty) (*[]adminapi.Bucket, error) {
	if _, err := s.config.Control.SyncMap(ctx); err != nil {
		return nil, err
	}
	o, err := s.observer.Observe(ctx, observer.ReportTimeout)
	if err != nil {
		return nil, err
	}
	buckets, _ := s.describeUsage(ctx, o)
	return &buckets, nil
}

func describeRecords[Record, Description any](records map[string]*Record, describe func(*Record) Description) []Description {
	descriptions := make([]Description, 0, len(records))
	for _, name := range slices.Sorted(maps.Keys(records)) {
		descriptions = append(descriptions, describe(records[name]))
	}
	return descriptions
}

func describeBucket(bucket *cluster.Bucket) adminapi.Bucket {
	return adminapi.Bucket{
		Name: bucket.Name, PrefixDepth: bucket.PrefixDepth, CreatedUnixMilli: bucket.CreatedUnixMilli, PublicAccess: bucket.ListPublicAccess(),
		QuotaBytes: bucket.Quota.BucketBytes, PrefixQuotaBytes: bucket.Quota.PrefixBytes,
	}
}

// GetSettings returns the cluster-wide settings.
func (s *Server) GetSettings(ctx context.Context, _ *adminapi.Empty) (*adminapi.Settings, error) {
	m, err := s.config.Control.SyncMap(ctx)
	if err != nil {
		return nil, err
	}
	return describeSettings(m.Settings), nil
}

// UpdateSettings changes the settings that the request has, and returns all of them once every live node has them.
func (s *Server) UpdateSettings(ctx context.Context, request *adminapi.Settings) (*adminapi.Settings, error) {
	settings, err := s.config.Control.UpdateSettings(ctx, func(settings *cluster.Settings) error {
		assignIfSet(&settings.RepairBytesPerSecond, request.RepairBytesPerSecond)
		assignIfSet(&settings.ScrubBytesPerSecond, request.ScrubBytesPerSecond)
		assignIfSet(&settings.IsRebalancePaused, request.IsRebalancePaused)
		assignIfSet(&settings.IsUpgradeHeld, request.IsUpgradeHeld)
		if err := s.setFeedLimit(settings, request.MaxFeedBytes); err != nil {
			return err
		}
		if err := s.setSkipAbsentAfter(settings, request.SkipAbsentAfterMillis); err != nil {
			return err
		}
		if millis := request.ReplaceAfterMillis; millis != nil {
			settings.ReplaceAfter = time.Duration(*millis) * time.Millisecond
		}
		if err := cmp.Or(s.setErasureCode(settings, request.ErasureCode), s.setAutoSplit(settings, request.AutoSplit)); err != nil {
			return err
		}
		if millis := request.ScrubPeriodMillis; millis != nil {
			return s.setScrubPeriod(settings, *millis)
		}
		return nil
	})
	return describeSettings(settings), err
}

// setErasureCode accepts a code for which the cluster is too small, because it may grow. A nil text changes nothing.
func (s *Server) setErasureCode(settings *cluster.Settings, text *string) (err error) {
	if text == nil {
		return nil
	}
	if settings.ErasureCode, err = erasure.ParseSetting(*text); err != nil {
		return newBadRequest("%v", err)
	}
	if version := s.config.Control.GetMap().ClusterVersion; version < cluster.Version5 && settings.ErasureCode != 0 {
		return newError(http.StatusConflict, "erasure-code requires cluster version %d, and the cluster has version %d", cluster.Version5, version)
	}
	return nil
}

// setAutoSplit changes nothing if text is nil.
func (s *Server) setAutoSplit(settings *cluster.Settings, text *string) (err error) {
	if text == nil {
		return nil
	}
	if settings.AutoSplitNodeCount, err = splitplan.ParseSetting(*text); err != nil {
		return newBadRequest("%v", err)
	}
	if version := s.config.Control.GetMap().ClusterVersion; version < cluster.Version5 && settings.AutoSplitNodeCount != 0 {
		return newError(http.StatusConflict, "auto-split requires cluster version %d, and the cluster has version %d", cluster.Version5, version)
	}
	return nil
}

// setSkipAbsentAfter changes nothing if millis is nil.
func (s *Server) setSkipAbsentAfter(settings *cluster.Settings, millis *int64) error {
	const minTimeout, maxTimeout = cluster.MinSkipAbsentAfter, 30 * 24 * time.Hour
	switch version := s.config.Control.GetMap().ClusterVersion; {
	case millis == nil:
	case *millis != 0 && (*millis < minTimeout.Milliseconds() || *millis > maxTimeout.Milliseconds()):
		return newBadRequest("skip-absent-after is %d ms, expected 0, or from 30 seconds to 30 days", *millis)
	case *millis != 0 && version < cluster.Version5:
		return newError(http.StatusConflict, "skip-absent-after requires cluster version %d, and the cluster has version %d", cluster.Version5, version)
	default:
		settings.SkipAbsentAfter = time.Duration(*millis) * time.Millisecond
	}
	return nil
}

func (s *Server) setScrubPeriod(settings *cluster.Settings, millis int64) error {
	const minPeriod, maxPeriod = time.Hour, 365 * 24 * time.Hour
	if millis != 0 && (millis < minPeriod.Milliseconds() || millis > maxPeriod.Milliseconds()) {
		return newBadRequest("scrub-period is %d ms, expected 0, or from one hour to 365 days", millis)
	}
	period := time.Duration(millis) * time.Millisecond
	if version := s.config.Control.GetMap().ClusterVersion; version >= cluster.Version4 {
		settings.ScrubPeriod = cmp.Or(period, cluster.NoScrubPeriod)
	} else if period != settings.GetScrubPeriod() {
		return newError(http.StatusConflict, "scrub-period requires cluster version %d, and the cluster has version %d", cluster.Version4, version)
	}
	return nil
}

func assignIfSet[Value any](target, value *Value) {
	if value != nil {
		*target = *value
	}
}

func describeSettings(settings cluster.Settings) *adminapi.Settings {
	return &adminapi.Settings{
		RepairBytesPerSecond: &settings.RepairBytesPerSecond, ScrubBytesPerSecond: &settings.ScrubBytesPerSecond,
		ErasureCode:       new(erasure.FormatSetting(settings.ErasureCode)),
		ScrubPeriodMillis: new(settings.GetScrubPeriod().Milliseconds()), ReplaceAfterMillis: new(settings.ReplaceAfter.Milliseconds()),
		IsRebalancePaused: &settings.IsRebalancePaused, IsUpgradeHeld: &settings.IsUpgradeHeld,
		SkipAbsentAfterMillis: new(settings.SkipAbsentAfter.Milliseconds()),
		MaxFeedBytes:          new(cmp.Or(settings.MaxFeedBytes, cluster.DefaultMaxFeedBytes)),
		AutoSplit:             new(splitplan.FormatSetting(settings.AutoSplitNodeCount)),
	}
}

// Export returns the cluster map. While the control group is unavailable, it returns this node's copy.
func (s *Server) Export(ctx context.Context, _ *adminapi.Empty) (*adminapi.Backup, error) {
	m, isCurrent, err := s.observer.GetNewestMap(ctx)
	if err != nil {
		return nil, err
	}
	if isCurrent {
		// A leader with a mismatch confirms only the nodes and the placements.
		_, err = s.config.Control.SyncMap(ctx)
	}
	return makeBackup(m, isCurrent && err == nil), nil
}

// ExportDiscarded returns the last map of another history that a recovery has replaced on this node.
func (s *Server) ExportDiscarded(context.Context, *adminapi.Empty) (*adminapi.Backup, error) {
	m, err := s.config.Control.ReadReplacedMap()
	if err != nil {
		return nil, err
	}
	if m == nil {
		return nil, newError(http.StatusNotFound, "no recovery has replaced a map of another history on %s; ask a node that the plan named for it, "+
			"or omit --discarded if the node is excluded", s.config.Name)
	}
	return makeBackup(m, false), nil
}

func makeBackup(m *cluster.Map, isCurrent bool) *adminapi.Backup {
	encoded := codec.Marshal(m)
	return &adminapi.Backup{
		Format: adminapi.BackupFormat, ClusterID: health.FormatClusterID(m.ClusterID), MapVersion: m.Version, IsMapCurrent: isCurrent,
		BucketCount: len(m.Buckets), KeyCount: len(m.AccessKeys), Map: encoded, MapChecksum: crc32.ChecksumIEEE(encoded),
	}
}

// Import restores the settings of a backup, the buckets that the cluster lacks, and the selected access keys, webhooks and remotes.
// It reports the buckets and keys that differ, and changes none of them.
func (s *Server) Import(ctx context.Context, request *adminapi.ImportRequest) (*adminapi.ImportResult, error) {
	backup := &request.Backup
	if backup.Format != adminapi.BackupFormat {
		return nil, newBadRequest("the export has format %d, expected %d; import it with the release that wrote it", backup.Format, adminapi.BackupFormat)
	}
	if checksum := crc32.ChecksumIEEE(backup.Map); checksum != backup.MapChecksum || len(backup.Map) == 0 {
		return nil, newBadRequest("the export is damaged: its map has %d bytes with checksum %d, expected checksum %d", len(backup.Map), checksum, backup.MapChecksum)
	}
	var exported cluster.Map
	if err := codec.Unmarshal(backup.Map, &exported); err != nil {
		return nil, newBadRequest("the export is damaged: %v", err)
	}
	for _, id := range request.RestoredKeys {
		if exported.AccessKeys[id] == nil {
			return nil, newBadRequest("the export has no access key %q; --dry-run lists those that can be restored", id)
		}
	}
	current, err := s.config.Control.SyncMap(ctx)
	if err != nil {
		return nil, err
	}
	if exported.ClusterVersion > current.ClusterVersion {
		return nil, newError(http.StatusConflict, "the export has cluster version %d, and version %d would drop its restrictions; finish the upgrade", exported.ClusterVersion, current.ClusterVersion)
	}
	result := &adminapi.ImportResult{
		RestoredKeys: []adminapi.Key{}, SkippedKeys: []adminapi.Key{},
		DifferentBuckets: listDifferentBuckets(exported.Buckets, current.Buckets, exported.ClusterID == current.ClusterID),
		DifferentKeys:    listDifferentKeys(exported.AccessKeys, current.AccessKeys),
		PreviousSettings: describeSettings(current.Settings), ExportedSettings: describeSettings(exported.Settings),
	}
	for _, id := range slices.Sorted(maps.Keys(current.AccessKeys)) {
		if exported.ClusterID == current.ClusterID && exported.AccessKeys[id] == nil && control.HasRevoked(&exported, current, current.AccessKeys[id]) {
			result.RevokedKeys = append(result.RevokedKeys, id)
		}
	}
	if result.Destinations, err = selectDestinations(&exported, current, request.RestoredDestinations); err != nil {
		return nil, err
	}
	// The hold belongs to the upgrade in progress, and its end cannot be undone.
	exported.Settings.IsUpgradeHeld = current.Settings.IsUpgradeHeld
	// A bucket may have become private since the export, and objects that are copied back lack the ACL private.
	for _, bucket := range exported.Buckets {
		if bucket != nil {
			policy.RevokeGrants(bucket)
			bucket.Predecessors = nil
		}
	}
	restoredKeys := map[string]*cluster.AccessKey{}
	missingKeys := selectMissing(exported.AccessKeys, current.AccessKeys)
	for _, id := range slices.Sorted(maps.Keys(missingKeys)) {
		switch key := missingKeys[id]; {
		case slices.Contains(request.RestoredKeys, id):
			restoredKeys[id], result.RestoredKeys = key, append(result.RestoredKeys, describeKey(key))
		case control.HasRevoked(current, &exported, key):
			result.SkippedRevokedKeys = append(result.SkippedRevokedKeys, describeKey(key))
		default:
			result.SkippedKeys = append(result.SkippedKeys, describeKey(key))
		}
	}
	exported.AccessKeys = restoredKeys
	result.Buckets = describeRecords(selectMissing(exported.Buckets, current.Buckets), describeBucket)
	for _, bucket := range result.Buckets {
		if restored := exported.Buckets[bucket.Name]; restored != nil && len(restored.LifecycleRules) > 0 {
			result.LifecycleBuckets = append(result.LifecycleBuckets, bucket.Name)
		}
		if restored := exported.Buckets[bucket.Name]; restored != nil && restored.Replica != nil {
			result.ReplicaBuckets = append(result.ReplicaBuckets, bucket.Name)
		}
	}
	if err := s.renewBucketIDs(ctx, current, selectMissing(exported.Buckets, current.Buckets)); err != nil {
		return nil, err
	}
	movedShards, err := control.PreviewImport(current, &exported)
	if err != nil {
		return nil, err
	}
	for _, shard := range movedShards {
		result.MovedShards = append(result.MovedShards, shard.String())
	}
	if request.IsDryRun {
		return result, nil
	}
	return result, s.config.Control.Import(ctx, &exported)
}

// selectMissing returns the records whose name is not in present.
func selectMissing[Record any](records, present map[string]*Record) map[string]*Record {
	missing := maps.Clone(records)
	maps.DeleteFunc(missing, func(name string, record *Record) bool { return record == nil || present[name] != nil })
	return missing
}
