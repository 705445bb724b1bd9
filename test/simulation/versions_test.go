package simulation

import (
	"context"
	"crypto/sha256"
	"encoding/xml"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/async"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const (
	versionBucket = "versions"
	// versionOperationCount is about the number of mutations that the client attempts in a schedule.
	versionOperationCount = 40
	maxMutationsPerKey    = 6
	maxAttemptCount       = 3
)

// errUnavailable means that no attempt got a final answer, so the outcome of a mutation is unknown.
var errUnavailable = errors.New("no final answer")

// version is an object version or a delete marker.
type version struct {
	// id is empty if the response that named it was lost.
	id string
	// content is a digest of the body. It is empty for a delete marker.
	content string
	tag     string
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
}

// versionWorkload is one sequential client of a versioned bucket. Like an SDK, it repeats a request with
// the same invocation ID, so a retry that takes effect twice shows as an additional version.
type versionWorkload struct {
	*run
	random *rand.Rand
	keys   []*versionedKey
}

func newVersionWorkload(r *run) *versionWorkload {
	w := &versionWorkload{run: r, random: rand.New(rand.NewPCG(r.schedule.cluster.Seed, 2))}
	r.cluster.NewS3Client(versionBucket)
	_, err := w.send(http.MethodPut, "?versioning", nil, []byte("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"))
	require.NoError(r.t, err)
	return w
}

// send returns a successful response, an error that wraps errUnavailable, or an error for a refusal.
func (w *versionWorkload) send(method, target string, header http.Header, body []byte) (response *simcluster.Response, err error) {
	request := simcluster.Request{Method: method, Target: "/" + versionBucket + "/" + target, Header: http.Header{}, Body: body}
	for name, values := range header {
		request.Header[name] = values
	}
	request.Header.Set("Amz-Sdk-Invocation-Id", fmt.Sprintf("%016x", w.random.Uint64()))
	for range maxAttemptCount {
		var machine *simcluster.Machine
		if machine, err = w.cluster.SelectRunningMachine(); err != nil {
			break
		}
		if response, err = w.sendOnce(machine, request); !errors.Is(err, errUnavailable) {
			return response, err
		}
	}
	return nil, errors.Join(errUnavailable, err)
}

func (w *versionWorkload) sendOnce(machine *simcluster.Machine, request simcluster.Request) (*simcluster.Response, error) {
	ctx, cancel := context.WithTimeout(w.ctx, requestTimeout)
	defer cancel()
	response, err := machine.SendS3Request(ctx, request)
	if err != nil {
		return nil, errors.Join(errUnavailable, err)
	}
	// A long copy or completion reports its error in the body of a 200 response.
	text := string(response.Body)
	if response.Status < http.StatusMultipleChoices && !strings.Contains(text, "<Error>") {
		return response, nil
	}
	err = fmt.Errorf("%s %s on %s: status %d: %s", request.Method, request.Target, machine, response.Status, text)
	if response.Status >= http.StatusInternalServerError || response.Status == http.StatusOK || strings.Contains(text, "RequestTimeout") {
		err = errors.Join(errUnavailable, err)
	}
	return nil, err
}

func (w *versionWorkload) fetchDocument(method, target string, document any) error {
	response, err := w.send(method, target, nil, nil)
	if err != nil {
		return err
	}
	return xml.Unmarshal(response.Body, document)
}

func digestBody(body []byte) string { return fmt.Sprintf("%d:%.6x", len(body), sha256.Sum256(body)) }

func (w *versionWorkload) generateBody() []byte {
	body := make([]byte, w.random.IntN(choose(w.random, 2, 4, 8)*w.schedule.cluster.ChunkSize))
	_, _ = rand.NewChaCha8(sha256.Sum256(fmt.Append(nil, w.random.Uint64()))).Read(body) // It never fails.
	return body
}

func (w *versionWorkload) runClient(ctx context.Context) {
	var key *versionedKey
	for async.Sleep(ctx, time.Duration(w.random.Int64N(int64(2*w.schedule.duration/versionOperationCount)))) {
		if key == nil || key.isUncertain || key.mutationCount == maxMutationsPerKey {
			key = &versionedKey{name: fmt.Sprintf("key-%04d", len(w.keys))}
			w.keys = append(w.keys, key)
		}
		key.mutationCount++
		err := w.mutateKey(key)
		if checked := choose(w.random, w.keys...); err == nil && !checked.isUncertain && w.random.IntN(6) == 0 {
			err = w.checkKey(checked)
		}
		if err != nil && !errors.Is(err, errUnavailable) {
			w.fail("versioned workload: %v", err)
		}
	}
}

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

func (w *versionWorkload) mutateKey(key *versionedKey) error {
	prepend := func(added version) []version { return slices.Concat([]version{added}, key.versions) }
	tag := fmt.Sprint("tag", w.random.IntN(1000))
	source := choose(w.random, w.keys...)
	switch percentile := w.random.IntN(100); {
	case percentile < 15:
		return w.commit(key, prepend(version{}), http.MethodDelete, "", nil, nil)
	case percentile < 45 && len(key.versions) > 0:
		index, next := w.random.IntN(len(key.versions)), slices.Clone(key.versions)
		query := "?versionId=" + url.QueryEscape(next[index].id)
		if percentile < 30 || next[index].content == "" {
			return w.commit(key, slices.Delete(next, index, index+1), http.MethodDelete, query, nil, nil)
		}
		next[index].tag = tag
		document := "<Tagging><TagSet><Tag><Key>name</Key><Value>" + tag + "</Value></Tag></TagSet></Tagging>"
		return w.commit(key, next, http.MethodPut, query+"&tagging", nil, []byte(document))
	case percentile < 60 && source != key && !source.isUncertain && len(source.versions) > 0 && source.versions[0].content != "":
		header := http.Header{"X-Amz-Copy-Source": {versionBucket + "/" + source.name}}
		return w.commit(key, prepend(version{content: source.versions[0].content, tag: source.versions[0].tag}), http.MethodPut, "", header, nil)
	case percentile < 80:
		query, document, body, err := w.uploadParts(key)
		if err != nil {
			return err
		}
		return w.commit(key, prepend(version{content: digestBody(body)}), http.MethodPost, query, nil, []byte(document))
	}
	body := w.generateBody()
	return w.commit(key, prepend(version{content: digestBody(body), tag: tag}), http.MethodPut, "", http.Header{"X-Amz-Tagging": {"name=" + tag}}, body)
}

// uploadParts uploads two parts, of which the completion drops the first: all but the last would need 5 MiB.
func (w *versionWorkload) uploadParts(key *versionedKey) (query, document string, body []byte, err error) {
	var upload struct {
		ID string `xml:"UploadId"`
	}
	err = w.fetchDocument(http.MethodPost, key.name+"?uploads", &upload)
	query = "?uploadId=" + url.QueryEscape(upload.ID)
	for number := 1; number <= 2 && err == nil; number++ {
		body = w.generateBody()
		var response *simcluster.Response
		if response, err = w.send(http.MethodPut, fmt.Sprintf("%s%s&partNumber=%d", key.name, query, number), nil, body); err == nil {
			document = fmt.Sprintf("<CompleteMultipartUpload><Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>",
				number, response.Header.Get("Etag"))
		}
	}
	return query, document, body, err
}

func (w *versionWorkload) readVersions(key *versionedKey) (versions []version, err error) {
	var listing struct {
		Entries []struct {
			XMLName xml.Name
			ID      string `xml:"VersionId"`
		} `xml:",any"`
	}
	if err := w.fetchDocument(http.MethodGet, "?versions&prefix="+key.name, &listing); err != nil {
		return nil, err
	}
	for _, entry := range listing.Entries {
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
			versions = append(versions, version{entry.ID, digestBody(response.Body), tagging.Value})
		}
	}
	return versions, nil
}

func (w *versionWorkload) checkKey(key *versionedKey) error {
	actual, err := w.readVersions(key)
	isMatch := func(expected []version) bool {
		return slices.EqualFunc(expected, actual, func(expected, actual version) bool {
			return (expected.id == "" || expected.id == actual.id) && expected.content == actual.content && expected.tag == actual.tag
		})
	}
	if err == nil && !isMatch(key.versions) && (!key.isUncertain || !isMatch(key.possibleVersions)) {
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

func (w *versionWorkload) abortUploads() error {
	var listing struct {
		Uploads []struct {
			Key string
			ID  string `xml:"UploadId"`
		} `xml:"Upload"`
	}
	err := w.fetchDocument(http.MethodGet, "?uploads", &listing)
	for _, upload := range listing.Uploads {
		_, abortErr := w.send(http.MethodDelete, upload.Key+"?uploadId="+url.QueryEscape(upload.ID), nil, nil)
		err = errors.Join(err, abortErr)
	}
	return err
}
