package simulation

import (
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/replication/destination"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// feedTimeout bounds the delivery of a backlog in a healed cluster.
const feedTimeout = time.Minute

// feedChecker subscribes to the bucket of a versionWorkload, and checks promises P7 and P8.
type feedChecker struct {
	*bucketClient
	// receiver is nil in a schedule without subscriptions.
	receiver *simcluster.Receiver
	// writeTimes maps the key and ID of a version to its acknowledgement. deletionTargets has the IDs that a deletion has named.
	writeTimes, deletionTargets sync.Map
}

// newFeedChecker subscribes in half of the schedules, none of which starts at the previous cluster version.
func newFeedChecker(r *run) *feedChecker {
	c := &feedChecker{bucketClient: newBucketClient(r, versionBucket, 41)}
	if seed := r.schedule.cluster.Seed; seed%2 == 0 && !hasUpgrade(seed) {
		c.receiver = r.cluster.AddReceiver("receiver")
		_, err := c.send(http.MethodPut, "?notification", nil, simcluster.FormatNotificationConfiguration(c.receiver))
		require.NoError(r.t, err)
		_, err = runCommand(r.ctx, r, adminapi.AddReplication, adminapi.ReplicationRequest{Bucket: versionBucket, Remote: simcluster.ModelRemoteName})
		require.NoError(r.t, err)
	}
	return c
}

// disturbConsumers makes the receiver and the destination refuse or delay some events, or all, for some periods.
func (c *feedChecker) disturbConsumers(ctx context.Context) {
	if c.receiver == nil {
		return
	}
	defer c.receiver.SetStatus(func(simcluster.Notification) int { return http.StatusOK })
	defer c.cluster.Destination.SetError(nil)
	defer c.cluster.Destination.Delay.Store(0)
	for async.Sleep(ctx, drawDuration(c.random, 100*time.Millisecond, 10*time.Second)) {
		failurePercent, delay := choose(c.random, 0, 0, 30, 100), choose(c.random, 0, 0, time.Second, 15*time.Second)
		c.cluster.Destination.Delay.Store(int64(choose(c.random, 0, 40*time.Millisecond, 2*time.Second)))
		failure := choose(c.random, destination.ErrFull, destination.ErrVersionRefused)
		c.cluster.Destination.SetError(func(string) error {
			if rand.IntN(100) < failurePercent {
				return failure
			}
			return nil
		})
		c.receiver.SetStatus(func(simcluster.Notification) int {
			if async.Sleep(ctx, rand.N(delay+1)); rand.IntN(100) < failurePercent {
				return http.StatusInternalServerError
			}
			return http.StatusOK
		})
	}
}

// listedVersion is a version or a delete marker in a listing.
type listedVersion struct {
	XMLName      xml.Name
	Key, ETag    string
	ID           string `xml:"VersionId"`
	LastModified string
	IsLatest     bool
}

// listVersions returns them by key and ID.
func listVersions(fetchDocument func(method, target string, document any) error) (map[[2]string]listedVersion, error) {
	versions := map[[2]string]listedVersion{}
	for query := "?versions"; ; {
		var page struct {
			IsTruncated   bool
			NextKeyMarker string
			NextID        string          `xml:"NextVersionIdMarker"`
			Versions      []listedVersion `xml:"Version"`
			Markers       []listedVersion `xml:"DeleteMarker"`
		}
		if err := fetchDocument(http.MethodGet, query, &page); err != nil {
			return nil, err
		}
		for _, version := range slices.Concat(page.Versions, page.Markers) {
			versions[[2]string{version.Key, version.ID}] = version
		}
		if !page.IsTruncated {
			return versions, nil
		}
		query = "?versions&key-marker=" + url.QueryEscape(page.NextKeyMarker) + "&version-id-marker=" + page.NextID
	}
}

// waitUntilEqual repeats compare, because deliveries take time and a late attempt may still change the bucket.
func (c *feedChecker) waitUntilEqual(compare func() error) (err error) {
	ctx, cancel := context.WithTimeout(c.ctx, feedTimeout)
	defer cancel()
	simcluster.WaitUntil(ctx, time.Second, func() bool {
		err = compare()
		return err == nil
	})
	return err
}

// checkNotifications requires that the events, in the order of their first deliveries, rebuild the bucket's listing.
func (c *feedChecker) checkNotifications() error {
	if c.receiver == nil {
		return nil
	}
	return c.waitUntilEqual(func() error {
		listed, err := listVersions(c.fetchDocument)
		if err != nil {
			return err
		}
		expected := map[[2]string]string{}
		for name, version := range listed {
			expected[name] = strings.Trim(version.ETag, `"`)
		}
		notifications := c.receiver.ListNotifications()
		actual, err := replayNotifications(notifications)
		if errors.Is(err, errOverflow) && slices.ContainsFunc(c.schedule.steps, fillsMetadataVolumes) {
			return nil
		}
		if err == nil && !maps.Equal(actual, expected) {
			err = fmt.Errorf("the events give the versions %v, expected %v", actual, expected)
		}
		return err
	})
}

var errOverflow = errors.New("a queue has overflowed")

func fillsMetadataVolumes(s step) bool { return strings.Contains(s.kind.name, "full metadata") }

// replayNotifications returns the ETag of each version that remains. It fails for an event that is out of order, and for a gap.
func replayNotifications(notifications []simcluster.Notification) (etags map[[2]string]string, gapErr error) {
	etags, sequencers := map[[2]string]string{}, map[string]string{}
	for _, n := range notifications {
		name := [2]string{n.Key, n.VersionID}
		_, exists := etags[name]
		switch isRemoval := n.Name == "ObjectRemoved:Delete"; {
		case n.IsGap && n.Name == "overflow":
			gapErr = errOverflow
			continue
		case n.IsGap || n.Sequencer <= sequencers[n.Key]:
			return nil, fmt.Errorf("%+v is a gap, or follows sequencer %s", n, sequencers[n.Key])
		case isRemoval != exists:
			// The gap that explains it may arrive later.
			gapErr = cmp.Or(gapErr, fmt.Errorf("%+v repeats a creation, or removes an unknown version", n))
		case isRemoval:
			delete(etags, name)
		default:
			etags[name] = n.ETag
		}
		sequencers[n.Key] = n.Sequencer
	}
	return etags, gapErr
}

// recordRequest takes each request of the versionWorkload before it is sent, and again with its successful response.
func (c *feedChecker) recordRequest(request simcluster.Request, response *simcluster.Response) {
	target, query, _ := strings.Cut(request.Target, "?")
	if request.Method == http.MethodDelete || query == "delete" {
		for _, id := range versionIDPattern.FindAllString(query+string(request.Body), -1) {
			c.deletionTargets.Store(id, true)
		}
	}
	if response != nil && response.Header.Get("X-Amz-Version-Id") != "" && request.Method != http.MethodGet {
		c.writeTimes.LoadOrStore([2]string{path.Base(target), response.Header.Get("X-Amz-Version-Id")}, time.Now())
	}
}

var versionIDPattern = regexp.MustCompile(`[0-9a-f]{16}`)

// watchCompleteTime checks that the reported lag is never too low, as long as the clocks are right.
func (c *feedChecker) watchCompleteTime(ctx context.Context) {
	if c.receiver == nil || slices.ContainsFunc(c.schedule.steps, func(s step) bool { return strings.Contains(s.kind.name, "clock") }) {
		return
	}
	for async.Sleep(ctx, 250*time.Millisecond) {
		state := c.cluster.Destination.GetState()
		known := map[[2]string]bool{}
		for name := range state.Versions {
			known[[2]string{name.Key, object.VersionID(name.Sequence).String()}] = true
		}
		for name, writeTime := range c.writeTimes.Range {
			if !known[name.([2]string)] && writeTime.(time.Time).Before(state.CompleteTime) && !c.mayBeDeleted(name.([2]string)) {
				c.fail("the destination is complete up to %s, but lacks %v of %s", state.CompleteTime, name, writeTime)
			}
		}
	}
}

// mayBeDeleted is true for a version that the source may have deleted before it was sent.
func (c *feedChecker) mayBeDeleted(name [2]string) bool {
	_, isRecorded := c.deletionTargets.Load(name[1])
	return isRecorded
}

// checkReplica requires that the destination comes to have exactly the versions of the bucket, with their content and attributes.
func (c *feedChecker) checkReplica(versions *versionWorkload) error {
	if c.receiver == nil {
		return nil
	}
	return c.waitUntilEqual(func() error {
		listed, err := listVersions(c.fetchDocument)
		if err != nil {
			return err
		}
		expected, actual := map[[2]string]version{}, map[[2]string]version{}
		for name := range listed {
			if _, isRead := expected[name]; !isRead {
				keyVersions, err := versions.readVersions(&versionedKey{name: name[0]})
				if err != nil {
					return err
				}
				for _, v := range keyVersions {
					v.lock = objectLock{hasLegalHold: v.lock.hasLegalHold}
					expected[[2]string{name[0], v.id}] = v
				}
			}
		}
		for _, replicated := range c.cluster.Destination.GetState().Versions {
			name := [2]string{replicated.Key, object.VersionID(replicated.Sequence).String()}
			if _, isExpected := expected[name]; !replicated.IsDeleted && (isExpected || !slices.ContainsFunc(c.schedule.steps, fillsMetadataVolumes)) {
				actual[name] = describeReplicatedVersion(replicated)
			}
		}
		if !maps.Equal(actual, expected) {
			return fmt.Errorf("the destination has %v, expected %v", actual, expected)
		}
		return nil
	})
}

func describeReplicatedVersion(replicated simcluster.ReplicatedVersion) version {
	v := version{id: replicated.GetVersionID().String(), lock: objectLock{hasLegalHold: replicated.Attributes.Lock.LegalHold == "ON"}}
	if !replicated.IsDeleteMarker {
		v.content = fmt.Sprintf("%d:%.6x", replicated.Size, replicated.BodyDigest)
	}
	for _, tag := range replicated.Attributes.Tags {
		v.tag = tag.Value
	}
	return v
}
