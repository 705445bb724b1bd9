package simulation

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const (
	versionBucket = "versions"
	// versionOperationCount is about the number of mutations that the client attempts in a schedule.
	versionOperationCount = 40
	maxMutationsPerKey    = 6
)

// version is an object version or a delete marker.
type version struct {
	// id is empty if the response that named it was lost.
	id string
	// content is a digest of the body. It is empty for a delete marker.
	content string
	tag     string
	lock    objectLock
}

// versionedKey is the model of a key that one client writes.
type versionedKey struct {
	name          string
	mutationCount int
	// versions are ordered newest first.
	versions []version
	// isUncertain means that the key has either versions or possibleVersions. It is not written again.
	isUncertain      bool
	possibleVersions []version
	// copySource is that of a copy with an unknown outcome. A late attempt may store any of lateCopies instead,
	// which were current before copyDeadline.
	copySource   *versionedKey
	lateCopies   []version
	copyDeadline time.Time
}

// versionWorkload writes to a bucket with versioning and object lock. A retry that takes effect twice
// shows as an additional version.
type versionWorkload struct {
	*bucketClient
	keys []*versionedKey
	// isLargeUploadDue is set until an upload with a first part of object.MinPartSize has begun.
	isLargeUploadDue bool
}

func newVersionWorkload(r *run) *versionWorkload {
	w := &versionWorkload{bucketClient: newBucketClient(r, versionBucket, 2)}
	w.isLargeUploadDue = w.random.IntN(largeUploadRatio) == 0
	_, err := w.send(http.MethodPut, "?versioning", nil, []byte("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"))
	require.NoError(r.t, err)
	_, err = w.send(http.MethodPut, "?object-lock", nil, []byte("<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled></ObjectLockConfiguration>"))
	require.NoError(r.t, err)
	return w
}

func (w *versionWorkload) runClient(ctx context.Context) {
	var key *versionedKey
	for async.Sleep(ctx, time.Duration(w.random.Int64N(int64(2*w.schedule.duration/versionOperationCount)))) {
		if key == nil || key.isUncertain || key.mutationCount >= maxMutationsPerKey {
			key = &versionedKey{name: fmt.Sprintf("key-%04d", len(w.keys))}
			w.keys = append(w.keys, key)
		}
		key.mutationCount++
		startTime := time.Now()
		err := w.mutateKey(key)
		w.recordLateCopies(startTime)
		if checked := choose(w.random, w.keys...); err == nil && !checked.isUncertain && w.random.IntN(6) == 0 {
			err = w.checkKey(checked)
		}
		if err != nil && !errors.Is(err, errUnavailable) {
			w.fail("versioned workload: %v", err)
		}
	}
}

// recordLateCopies adds the current version of each copySource to lateCopies, after a mutation that began at startTime.
func (w *versionWorkload) recordLateCopies(startTime time.Time) {
	for _, key := range w.keys {
		if key.copySource == nil || startTime.After(key.copyDeadline) {
			continue
		}
		for _, versions := range [][]version{key.copySource.versions, key.copySource.possibleVersions} {
			if len(versions) > 0 && versions[0].content != "" {
				key.lateCopies = append(key.lateCopies, versions[0].makeCopy())
			}
		}
	}
}

func (v version) makeCopy() version { return version{content: v.content, tag: v.tag} }

// commit sends the request that changes key to the versions next. A new version is the first one and has no ID yet.
func (w *versionWorkload) commit(key *versionedKey, next []version, method, query string, header http.Header, body []byte) error {
	response, err := w.send(method, key.name+query, header, body)
	w.cluster.Logf("%s %s%s %v: failed %t", method, key.name, query, header, err != nil)
	if err != nil {
		key.isUncertain, key.possibleVersions = true, next
		return err
	}
	if key.versions = next; len(next) > 0 && next[0].id == "" {
		next[0].id = response.Header.Get("X-Amz-Version-Id")
	}
	return nil
}

// prepend returns the versions of the key after added was written.
func (k *versionedKey) prepend(added version) []version {
	return slices.Concat([]version{added}, k.versions)
}

// remove returns the versions of the key without the one at index.
func (k *versionedKey) remove(index int) []version {
	return slices.Delete(slices.Clone(k.versions), index, index+1)
}

func (w *versionWorkload) mutateKey(key *versionedKey) error {
	tag := fmt.Sprint("tag", w.random.IntN(1000))
	source := choose(w.random, w.keys...)
	switch percentile := w.random.IntN(100); {
	case percentile < 8:
		return w.commit(key, key.prepend(version{}), http.MethodDelete, "", nil, nil)
	case percentile < 20:
		return w.deleteObjects(key, source)
	case percentile < 52 && len(key.versions) > 0:
		return w.mutateVersion(key, w.random.IntN(len(key.versions)), tag)
	case percentile < 62 && source != key && !source.isUncertain && len(source.versions) > 0 && source.versions[0].content != "":
		header := http.Header{"X-Amz-Copy-Source": {versionBucket + "/" + source.name}}
		err := w.commit(key, key.prepend(source.versions[0].makeCopy()), http.MethodPut, "", header, nil)
		if err != nil {
			key.copySource, key.copyDeadline = source, w.attempts.getEffectDeadline()
		}
		return err
	case percentile >= 62 && percentile < 80:
		return w.runUpload(key)
	}
	body, lock := w.generateBody(), w.drawLock()
	header := lock.encodeHeader()
	header.Set("X-Amz-Tagging", "name="+tag)
	return w.commit(key, key.prepend(version{content: digestBody(body), tag: tag, lock: lock}), http.MethodPut, "", header, body)
}

// mutateVersion deletes the version at index, sets its tag or toggles its legal hold.
func (w *versionWorkload) mutateVersion(key *versionedKey, index int, tag string) error {
	next := slices.Clone(key.versions)
	selected, query := &next[index], "?versionId="+url.QueryEscape(next[index].id)
	switch percentile := w.random.IntN(100); {
	case percentile < 50 || selected.content == "":
		header, bypassesGovernance := w.drawBypassHeader()
		if selected.lock.allowsDeletion(bypassesGovernance) {
			return w.commit(key, key.remove(index), http.MethodDelete, query, header, nil)
		}
		defer w.retireKeyAfterLostAttempt(key, w.lostAttemptCount)
		_, err := w.send(http.MethodDelete, key.name+query, header, nil)
		return checkRefusal("deletion of locked version "+key.name+query, err, "AccessDenied")
	case percentile < 75:
		selected.lock.hasLegalHold = !selected.lock.hasLegalHold
		document := "<LegalHold><Status>" + selected.lock.getLegalHoldStatus() + "</Status></LegalHold>"
		return w.commit(key, next, http.MethodPut, query+"&legal-hold", nil, []byte(document))
	}
	selected.tag = tag
	return w.commit(key, next, http.MethodPut, query+"&tagging", nil, encodeTagging(tag))
}

// retireKeyAfterLostAttempt ends the mutations of key if lostAttemptCount has grown from previousCount.
// A lost attempt to delete a locked version could otherwise succeed after its legal hold is removed.
func (w *versionWorkload) retireKeyAfterLostAttempt(key *versionedKey, previousCount int) {
	if w.lostAttemptCount > previousCount {
		key.mutationCount = maxMutationsPerKey
	}
}

// deleteObjects adds a delete marker to key or deletes one of its versions, and does the same to other in one request.
func (w *versionWorkload) deleteObjects(key, other *versionedKey) error {
	keys := []*versionedKey{key}
	if other != key && !other.isUncertain {
		keys = append(keys, other)
	}
	header, bypassesGovernance := w.drawBypassHeader()
	var document strings.Builder
	expectedCodes := map[string]string{}
	for _, k := range keys {
		k.isUncertain, k.possibleVersions, expectedCodes[k.name] = true, k.prepend(version{}), ""
		fmt.Fprintf(&document, "<Object><Key>%s</Key>", k.name)
		if index := w.random.IntN(len(k.versions) + 1); index < len(k.versions) {
			fmt.Fprintf(&document, "<VersionId>%s</VersionId>", k.versions[index].id)
			if k.possibleVersions = k.remove(index); !k.versions[index].lock.allowsDeletion(bypassesGovernance) {
				k.possibleVersions, expectedCodes[k.name] = k.versions, "AccessDenied"
			}
		}
		document.WriteString("</Object>")
	}
	defer w.retireKeyAfterLostAttempt(key, w.lostAttemptCount)
	response, err := w.send(http.MethodPost, "?delete", header, []byte("<Delete>"+document.String()+"</Delete>"))
	w.cluster.Logf("DeleteObjects %s %v: failed %t", &document, header, err != nil)
	if err != nil {
		return err
	}
	var result struct {
		Entries []struct {
			Key, Code             string
			DeleteMarkerVersionID string `xml:"DeleteMarkerVersionId"`
		} `xml:",any"`
	}
	if err := xml.Unmarshal(response.Body, &result); err != nil {
		return err
	}
	actualCodes, markerIDs := map[string]string{}, map[string]string{}
	for _, entry := range result.Entries {
		actualCodes[entry.Key], markerIDs[entry.Key] = entry.Code, entry.DeleteMarkerVersionID
		if _, isRequested := expectedCodes[entry.Key]; isRequested && (entry.Code == "InsufficientStorage" || entry.Code == "ServiceUnavailable") {
			// As after status 507 or 503, the key stays uncertain.
			expectedCodes[entry.Key] = entry.Code
			keys = slices.DeleteFunc(keys, func(k *versionedKey) bool { return k.name == entry.Key })
		}
	}
	if !maps.Equal(actualCodes, expectedCodes) {
		return fmt.Errorf("DeleteObjects returned %s, expected the error codes %q", response.Body, expectedCodes)
	}
	for _, k := range keys {
		if k.isUncertain, k.versions = false, k.possibleVersions; len(k.versions) > 0 && k.versions[0].id == "" {
			k.versions[0].id = markerIDs[k.name]
		}
	}
	return nil
}

func (w *versionWorkload) readVersions(key *versionedKey) (versions []version, err error) {
	var listing struct {
		Entries []struct {
			XMLName xml.Name
			Key     string
			ID      string `xml:"VersionId"`
		} `xml:",any"`
	}
	if err := w.fetchDocument(http.MethodGet, "?versions&prefix="+key.name, &listing); err != nil {
		return nil, err
	}
	for _, entry := range listing.Entries {
		if entry.Key != key.name {
			if entry.ID != "" && !strings.HasPrefix(entry.Key, key.name) {
				return nil, fmt.Errorf("the listing of prefix %q has key %q", key.name, entry.Key)
			}
			continue
		}
		switch target := key.name + "?versionId=" + url.QueryEscape(entry.ID); entry.XMLName.Local {
		case "DeleteMarker":
			versions = append(versions, version{id: entry.ID})
		case "Version":
			var tagging struct {
				Value string `xml:"TagSet>Tag>Value"`
			}
			response, err := w.send(http.MethodGet, target, nil, nil)
			if err == nil {
				err = w.fetchDocument(http.MethodGet, target+"&tagging", &tagging)
			}
			if err != nil {
				return nil, err
			}
			versions = append(versions, version{entry.ID, digestBody(response.Body), tagging.Value, parseLock(response.Header)})
		}
	}
	return versions, nil
}

func (w *versionWorkload) checkKey(key *versionedKey) error {
	actual, err := w.readVersions(key)
	isMatch := func(expected []version) bool {
		return slices.EqualFunc(expected, actual, func(expected, actual version) bool {
			return (expected.id == "" || expected.id == actual.id) && expected.content == actual.content && expected.tag == actual.tag &&
				expected.lock == actual.lock
		})
	}
	isLateCopy := slices.ContainsFunc(key.lateCopies, func(copied version) bool { return isMatch(key.prepend(copied)) })
	if err == nil && !isMatch(key.versions) && (!key.isUncertain || !isMatch(key.possibleVersions)) && !isLateCopy {
		return fmt.Errorf("key has versions %+v, expected %+v", actual, *key)
	}
	return err
}

func (w *versionWorkload) checkAllKeys() (err error) {
	for _, key := range w.keys {
		err = errors.Join(err, w.checkKey(key))
	}
	return err
}

// writeOnEveryNode sends one PUT to each node. It repeats only a request that failed on a stale connection.
func (w *versionWorkload) writeOnEveryNode() (err error) {
	for _, h := range w.listHosts() {
		request := simcluster.Request{Method: http.MethodPut, Target: "/" + versionBucket + "/" + h.Name, Body: w.generateBody()}
		_, _ = w.sendOnce(h.Machine, simcluster.Request{Method: http.MethodHead, Target: "/" + versionBucket})
		_, sendErr := w.sendOnce(h.Machine, request)
		err = errors.Join(err, sendErr)
	}
	return err
}
