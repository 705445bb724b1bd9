package simulation

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	day = 24 * time.Hour
	// maxPostdating is by how much the later of two clocks may be wrong.
	maxPostdating = time.Minute
	// deadlineOperationCount is about the number of mutations that the client attempts in a schedule.
	deadlineOperationCount = 20
	oneDayExpiryDocument   = "<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter></Filter>" +
		"<Expiration><Days>1</Days></Expiration><NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>" +
		"<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload></Rule></LifecycleConfiguration>"
	pendingUploadKey       = "pending"
	defaultRetentionFormat = "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled><Rule><DefaultRetention>" +
		"<Mode>COMPLIANCE</Mode><Days>%d</Days></DefaultRetention></Rule></ObjectLockConfiguration>"
)

// setWrongClock always selects the same machine, so that wrong clocks are a minority also in the voters' old samples.
func (f *fault) setWrongClock() {
	machine := f.cluster.GetMachine(int(f.schedule.cluster.Seed % uint64(f.schedule.cluster.NodeCount)))
	offset := choose(f.random, drawDuration(f.random, time.Second, day), drawDuration(f.random, 2*day, 9000*day), 400*day)
	machine.SetClockOffset(choose(f.random, offset, -offset))
	defer machine.SetClockOffset(0)
	if f.random.IntN(2) == 0 {
		f.wait()
		return
	}
	// A new process scans for expired objects when it first leads.
	machine.Kill()
	for async.Sleep(f.ctx, time.Second) {
		n := machine.GetNode()
		for _, replica := range f.sampleReplicas() {
			if n != nil && replica.status.IsLeader && replica.group != cluster.ControlGroup {
				if group := replica.node.Host.GetGroup(replica.group); group != nil {
					group.TransferLeadership(replica.status.Membership.FindMember(n.Endpoint.Node()))
				}
			}
		}
	}
}

// retainedVersion is an acknowledged version, and the least default retention at the true time of its request.
type retainedVersion struct {
	key, id  string
	sendTime time.Time
	dayCount int
	// retentionEnd is known after checkVersions.
	retentionEnd time.Time
	isDeleted    bool
}

func (v *retainedVersion) getTarget() string { return v.key + "?versionId=" + v.id }

// deadlineWorkload writes to a bucket whose expiry and default retention outlast the schedule, and lengthens the
// retention meanwhile. No version may expire, be deleted, backdated or postdated, or miss an acknowledged retention.
type deadlineWorkload struct {
	*bucketClient
	versions []*retainedVersion
	// dayCount is the acknowledged default retention. A change without an answer may have added one day.
	dayCount int
	// hasUnansweredChange ends the changes, because that one could take effect after a later one.
	hasUnansweredChange bool
}

func newDeadlineWorkload(r *run) *deadlineWorkload {
	w := &deadlineWorkload{bucketClient: newBucketClient(r, "deadlines", 20)}
	_, err := w.send(http.MethodPut, "?versioning", nil, []byte("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"))
	require.NoError(r.t, err)
	_, err = w.send(http.MethodPost, pendingUploadKey+"?uploads", nil, nil)
	require.NoError(r.t, err)
	_, err = w.send(http.MethodPut, "?lifecycle", nil, []byte(oneDayExpiryDocument))
	require.NoError(r.t, errors.Join(err, w.extendRetention()))
	return w
}

func (w *deadlineWorkload) runClient(ctx context.Context) {
	for index := 0; async.Sleep(ctx, time.Duration(w.random.Int64N(int64(2*w.schedule.duration/deadlineOperationCount)))); index++ {
		var err error
		switch percentile := w.random.IntN(100); {
		case percentile < 20 && !w.hasUnansweredChange:
			err = w.extendRetention()
		case percentile < 50 && len(w.versions) > 0:
			target := choose(w.random, w.versions...)
			_, err = w.send(http.MethodDelete, target.getTarget(), nil, nil)
			err = checkRefusal("deletion of retained version of "+target.key, err, "AccessDenied")
		default:
			err = w.putVersion(fmt.Sprint("key-", index))
		}
		if err != nil && !errors.Is(err, errUnavailable) {
			w.fail("deadline workload: %v", err)
		}
	}
}

func (w *deadlineWorkload) extendRetention() error {
	_, err := w.send(http.MethodPut, "?object-lock", nil, fmt.Appendf(nil, defaultRetentionFormat, w.dayCount+1))
	if w.hasUnansweredChange = err != nil; err == nil {
		w.dayCount++
	}
	return err
}

func (w *deadlineWorkload) putVersion(key string) error {
	sendTime := time.Now()
	response, err := w.send(http.MethodPut, key, nil, nil)
	if err == nil {
		w.versions = append(w.versions, &retainedVersion{key: key, id: response.Header.Get("X-Amz-Version-Id"), sendTime: sendTime, dayCount: w.dayCount})
	}
	return err
}

func (w *deadlineWorkload) checkVersions() error {
	for _, expected := range w.versions {
		response, err := w.send(http.MethodGet, expected.key, nil, nil)
		if err != nil {
			return err
		}
		modifiedTime, modifiedError := http.ParseTime(response.Header.Get("Last-Modified"))
		retentionEnd, retentionError := time.Parse(time.RFC3339, response.Header.Get("X-Amz-Object-Lock-Retain-Until-Date"))
		start := expected.sendTime.Truncate(time.Second)
		if errors.Join(modifiedError, retentionError) != nil || modifiedTime.Before(start) || retentionEnd.Before(start.AddDate(0, 0, expected.dayCount)) ||
			retentionEnd.After(time.Now().Add(maxPostdating).AddDate(0, 0, w.dayCount+1)) {
			return fmt.Errorf("version %+v was modified at %v and is retained until %v", expected, modifiedTime, retentionEnd)
		}
		expected.retentionEnd = retentionEnd
	}
	return nil
}
