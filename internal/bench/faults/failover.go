package faults

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/bench/proxy"
	"github.com/kavrel/kavrel/internal/bench/recording"
	"github.com/kavrel/kavrel/internal/bench/s3client"
	"github.com/kavrel/kavrel/internal/bench/testbed"
)

const siteRoundTrip = 10 * time.Millisecond

// addRemote makes destination a remote of s. Its link must run.
func (s *site) addRemote(ctx context.Context, destination *site) error {
	root := destination.bed.GetConfig().Credentials
	_, err := recording.CallAdmin(ctx, &s.Site, adminapi.AddRemote,
		&adminapi.Remote{Name: destination.name, Endpoint: destination.link.GetEndpoint(), AccessKey: root.AccessKey, SecretKey: root.SecretKey})
	return err
}

func (s *site) startLink(ctx context.Context) (err error) {
	var addresses []string
	for _, node := range s.bed.ListNodes() {
		addresses = append(addresses, node.S3Address)
	}
	s.link, err = proxy.StartLink(ctx, addresses, siteRoundTrip)
	return err
}

// runReplicationCommand runs `kavrel replication verb` for the bucket, and repeats it after a failure, as an operator would.
func (r *run) runReplicationCommand(ctx context.Context, s *site, verb string, flags ...string) error {
	r.logf("%s site: replication %s", s.name, verb)
	ctx, cancel := context.WithTimeout(ctx, r.config.Testbed.HealTimeout)
	defer cancel()
	return recording.WaitUntil(ctx, r.config.Testbed.HealTimeout, func() error {
		_, err := s.bed.RunAdminCommand(ctx, append([]string{"replication", verb, testbed.BucketName}, flags...)...)
		if err == nil {
			return nil
		}
		r.logf("%s site: %.300s", s.name, err)
		if r.addCount("repeated_commands", 1); verb == "promote" && s.isWritable(ctx) {
			return nil // Only the response was lost.
		}
		return err
	})
}

func (s *site) isWritable(ctx context.Context) bool {
	_, err := s.Client.DeleteVersion(ctx, 0, "absent", "null")
	return err == nil
}

func (r *run) waitForReplication(ctx context.Context, source *site) error {
	return r.runReplicationCommand(ctx, source, "wait", "--timeout", r.config.Testbed.HealTimeout.String())
}

// addReplication returns once destination has the existing versions.
func (r *run) addReplication(ctx context.Context, source, destination *site) error {
	if err := r.runReplicationCommand(ctx, source, "add", "--remote", destination.name); err != nil {
		return err
	}
	return r.waitForReplication(ctx, source)
}

// failOver kills the first site under the load of original, and follows the manual's promotion and failback,
// with clients at the second site from its promotion to its demotion.
func (r *run) failOver(ctx context.Context, original *recording.Recording) error {
	first, second := r.sites[0], r.sites[1]
	promotedVersions, err := r.promoteSecondSite(ctx, original)
	if err != nil {
		return errors.Join(err, r.checkHistory(original))
	}
	interim, err := r.startRecording(ctx, 1)
	if err != nil {
		return err
	}
	defer interim.Stop()

	// The clients of original still run, and the first site takes their writes until it learns of the promotion.
	if err := errors.Join(first.bed.Start(ctx), recording.WaitUntil(ctx, r.config.Testbed.HealTimeout, func() error {
		status, err := first.GetReplication(ctx)
		if err == nil && !status.IsReadOnly {
			err = fmt.Errorf("the first site is writable after the promotion: %+v", *status)
		}
		return err
	})); err != nil {
		return err
	}
	if err := errors.Join(r.finishRecording(ctx, original), compareVersions(ctx, second, original.GetPrefix(), promotedVersions)); err != nil {
		return err
	}
	expected, err := r.writeConflicts(ctx, original, promotedVersions)
	if err == nil {
		err = r.injectFaults(ctx, r.sites, func(ctx context.Context) error { return r.failBack(ctx, interim) })
	}
	r.datasets = append(r.datasets, dataset{original, expected}, dataset{interim, interim.Record.Versions})
	return err
}

// promoteSecondSite returns the versions of original that the second site has after its promotion.
func (r *run) promoteSecondSite(ctx context.Context, original *recording.Recording) ([]s3client.Version, error) {
	first, second := r.sites[0], r.sites[1]
	// Without a preceding outage of the link, requests are in flight when the site fails.
	outage, isReboot := time.Duration(r.random.Int64N(2)*r.random.Int64N(int64(maxFaultDuration))), r.random.IntN(2) == 0
	if err := r.waitForReplication(ctx, first); err != nil {
		return nil, err
	}
	r.logf("first site: all nodes fail after a link outage of %s", outage.Round(time.Millisecond))
	r.addCount("failovers", 1)
	second.link.IsDown.Store(outage > 0)
	defer second.link.IsDown.Store(false)
	err := s3client.Sleep(ctx, outage)
	for _, node := range first.bed.ListNodes() {
		node.Pause()
	}
	for _, node := range first.bed.ListNodes() {
		if node.Kill(); isReboot {
			err = errors.Join(err, os.RemoveAll(node.RuntimeDirectory))
		}
	}
	// This listing has the last complete time, which the promotion removes from the status.
	_, listErr := original.ListReplica(ctx)
	if err := errors.Join(err, listErr, r.injectFaults(ctx, r.sites[1:], func(ctx context.Context) error {
		return errors.Join(s3client.Sleep(ctx, 2*r.config.MeanDelay), r.runReplicationCommand(ctx, second, "promote", "--yes"))
	})); err != nil {
		return nil, err
	}
	versions, err := original.ListReplica(ctx)
	return versions, errors.Join(err, original.ReadVersions(ctx, &second.Site, versions, nil))
}

// writeConflicts writes at the second site each key whose current version only the first site has.
// It returns the versions of original that both sites must have after the failback.
func (r *run) writeConflicts(ctx context.Context, original *recording.Recording, promotedVersions []s3client.Version) ([]s3client.Version, error) {
	second, isUnmatched := r.sites[1], map[s3client.Version]bool{}
	for _, version := range promotedVersions {
		isUnmatched[clearClass(version)] = true
	}
	var keys []string
	for index, version := range original.Record.Versions {
		if !isUnmatched[clearClass(version)] {
			if r.addCount("unreplicated_versions", 1); index == 0 || original.Record.Versions[index-1].Key != version.Key {
				keys = append(keys, version.Key)
			}
		}
		delete(isUnmatched, clearClass(version))
	}
	// The second site would keep the versions whose removal was not replicated.
	var removed []s3client.Version
	for version := range isUnmatched {
		removed = append(removed, version)
	}
	written, err := original.WriteKeys(ctx, &second.Site, keys)
	expected := slices.Concat(written, original.Record.Versions)
	slices.SortStableFunc(expected, func(first, second s3client.Version) int { return cmp.Compare(first.Key, second.Key) })
	return expected, errors.Join(err, second.RemoveVersions(ctx, removed))
}

func (r *run) failBack(ctx context.Context, interim *recording.Recording) error {
	first, second := r.sites[0], r.sites[1]
	for _, step := range []func() error{
		func() error { return r.addReplication(ctx, second, first) },
		func() error { return s3client.Sleep(ctx, 2*r.config.MeanDelay) },
		func() error { return r.runReplicationCommand(ctx, second, "verify") },
		func() error { return r.runReplicationCommand(ctx, second, "demote", "--yes") },
		func() error { return r.waitForReplication(ctx, second) },
		func() error { return r.finishRecording(ctx, interim) },
		func() error { return r.runReplicationCommand(ctx, first, "promote", "--yes", "--keep-lifecycle") },
		func() error { return compareVersions(ctx, first, interim.GetPrefix(), interim.Record.Versions) },
		func() error { return r.addReplication(ctx, first, second) },
	} {
		if err := step(); err != nil {
			return fmt.Errorf("failback: %w", err)
		}
	}
	return nil
}
