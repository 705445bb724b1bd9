package s3api

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// newRacingFixture returns a function that makes change run once, before the next commit.
func newRacingFixture(t *testing.T) (f *fixture, scheduleChange func(change func())) {
	var next atomic.Pointer[func()]
	f = newInterruptedFixture(t, func(Backend) {
		if change := next.Swap(nil); change != nil {
			(*change)()
		}
	})
	return f, func(change func()) { next.Store(&change) }
}

func (f *fixture) getStoredACL(key string) string {
	return f.requireSuccess("HEAD", "/photos/"+key+"?"+storedACLParameter, "").header.Get(storedACLHeader)
}

func TestObjectACLIsDecidedByTheVersionThatItChanges(t *testing.T) {
	f, scheduleChange := newRacingFixture(t)
	f.requireSuccess("PUT", "/photos?policy", samplePolicy)
	f.requireSuccess("PUT", "/photos/a", "data")
	f.requireSuccess("PUT", "/photos/public/a", "data")
	ownerGrant, inheritedGrant := f.requireSuccess("GET", "/photos/a?acl", "").body, f.requireSuccess("GET", "/photos/public/a?acl", "").body
	const noACL = "bucket-owner-read"
	for _, test := range []struct {
		document                  string
		header                    []string
		firstACL, secondACL       string
		expectedCode, expectedACL string
	}{
		{ownerGrant, nil, noACL, publicReadACL, "", privateACL},
		{ownerGrant, nil, publicReadACL, noACL, "", "none"},
		{"", []string{aclHeader, "bucket-owner-full-control"}, noACL, publicReadACL, "", privateACL},
		{"", []string{aclHeader, "bucket-owner-full-control"}, publicReadACL, noACL, "", "none"},
		{inheritedGrant, nil, noACL, privateACL, "NotImplemented", privateACL},
	} {
		f.requireSuccess("PUT", "/photos/a", "first", aclHeader, test.firstACL)
		scheduleChange(func() { f.requireSuccess("PUT", "/photos/a", "second", aclHeader, test.secondACL) })
		f.requireCode(test.expectedCode, "PUT", "/photos/a?acl", test.document, test.header...)
		require.Equal(t, test.expectedACL, f.getStoredACL("a"), "%+v", test)
	}

	f.requireSuccess("PUT", "/photos/a", "data")
	scheduleChange(func() { f.requireSuccess("PUT", "/photos?acl", "", aclHeader, publicObjectsACL) })
	f.requireCode("ServiceUnavailable", "PUT", "/photos/a?acl", ownerGrant)
}

func TestVersion4EndsAPublicACLWithoutARule(t *testing.T) {
	f := newFixture(t)
	f.setClusterVersion(cluster.Version4)
	for initialACL, expected := range map[string]string{publicReadACL: privateACL, "bucket-owner-read": "none"} {
		f.requireSuccess("PUT", "/photos/a", "data", aclHeader, initialACL)
		callCount := f.backend.callCount.Load()
		f.requireSuccess("PUT", "/photos/a?acl", "", aclHeader, "bucket-owner-read")
		require.Equal(t, callCount+2, f.backend.callCount.Load(), "expected a query and a command")
		require.Equal(t, expected, f.getStoredACL("a"))
	}
}

func TestSelfCopyRestoresNoReplacedPrivateACL(t *testing.T) {
	f, scheduleChange := newRacingFixture(t)
	for range 2 {
		f.requireSuccess("PUT", "/photos/a", "data", aclHeader, privateACL)
		scheduleChange(func() { f.requireSuccess("PUT", "/photos/a?acl", "", aclHeader, publicReadACL) })
		f.requireSuccess("PUT", "/photos/a", "", copySourceHeader, "photos/a", "x-amz-metadata-directive", "REPLACE")
		require.Equal(t, "none", f.getStoredACL("a"))
		f.requireSuccess("PUT", "/photos?versioning", enabledVersioning)
	}
}

// laggingBackend returns staleMap until it is synchronized, as a node that has missed a change. A command synchronizes it too.
type laggingBackend struct {
	Backend
	staleMap atomic.Pointer[cluster.Map]
}

func (b *laggingBackend) GetMap() *cluster.Map {
	if stale := b.staleMap.Load(); stale != nil {
		return stale
	}
	return b.Backend.GetMap()
}

func (b *laggingBackend) SyncMap(ctx context.Context) (*cluster.Map, error) {
	b.staleMap.Store(nil)
	return b.Backend.SyncMap(ctx)
}

func (b *laggingBackend) Upload(ctx context.Context, bucket *cluster.Bucket, command *object.Command, body object.Body) (*object.Result, error) {
	b.staleMap.Store(nil)
	return b.Backend.Upload(ctx, bucket, command, body)
}

// newLaggingFixture returns a function that hides the effect of change from the next request.
func newLaggingFixture(t *testing.T) (f *fixture, missChange func(change func())) {
	backend := &laggingBackend{}
	f = newFixture(t, func(config *Config) { backend.Backend, config.Backend = config.Backend, backend })
	return f, func(change func()) {
		stale := f.backend.GetMap()
		change()
		backend.staleMap.Store(stale)
	}
}

func TestNodeThatMissedAChangeCopiesFromAPublicSource(t *testing.T) {
	f, missChange := newLaggingFixture(t)
	f.requireSuccess("PUT", "/videos", "")
	f.requireSuccess("PUT", "/photos/public/a", "data")
	caller := f.withKey(&cluster.AccessKey{Buckets: []string{"videos"}})
	caller.requireCode("AccessDenied", "PUT", "/videos/a", "", copySourceHeader, "photos/public/a")
	missChange(func() { f.requireSuccess("PUT", "/photos?policy", samplePolicy) })
	caller.requireSuccess("PUT", "/videos/a", "", copySourceHeader, "photos/public/a")
}

func TestNodeThatMissedAChangeWritesByTheNewSettings(t *testing.T) {
	f, missChange := newLaggingFixture(t)
	const lifecycle = "<LifecycleConfiguration><Rule><Filter/><Status>Enabled</Status><Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>"
	missChange(func() { f.requireSuccess("PUT", "/photos?lifecycle", lifecycle) })
	require.Contains(t, f.requireSuccess("PUT", "/photos/a", "data").header, "X-Amz-Expiration")
	missChange(func() { f.requireSuccess("DELETE", "/photos?lifecycle", "") })
	require.NotContains(t, f.requireSuccess("PUT", "/photos/a", "data").header, "X-Amz-Expiration")

	missChange(func() { f.modifyBucket(func(bucket *cluster.Bucket) { bucket.EncryptsByDefault = true }) })
	f.requireCode("ServiceUnavailable", "PUT", "/photos/a", "data")
	require.Contains(t, f.requireSuccess("PUT", "/photos/a", "data").header, encryptionHeader)
}

// The node synchronizes its map because its record has no object lock.
func TestRecordThatEnablesObjectLockBringsItsPolicy(t *testing.T) {
	f, missChange := newLaggingFixture(t)
	caller := f.withKey(&cluster.AccessKey{})
	missChange(func() {
		f.modifyBucket(func(bucket *cluster.Bucket) { bucket.ObjectLock.IsEnabled = true })
		f.requireSuccess("PUT", "/photos?policy", `{"Statement":[{"Effect":"Deny","Principal":"*","Action":"s3:PutObject","Resource":"arn:aws:s3:::photos/*"}]}`)
	})
	caller.requireCode("AccessDenied", "PUT", "/photos/a", "new", legalHoldHeader, "ON")
	f.requireCode("NoSuchKey", "GET", "/photos/a", "")
}

// A read after the refusal could name a later marker, and so give a repeated call another result.
func TestRefusedACLNamesNoDeleteMarker(t *testing.T) {
	f := newFixture(t)
	f.requireSuccess("PUT", "/photos?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	f.requireSuccess("DELETE", "/photos/a", "")
	for _, target := range []string{"/photos/a?acl", "/photos/a?tagging"} {
		body, headers := "<Tagging><TagSet/></Tagging>", []string(nil)
		if target == "/photos/a?acl" {
			body, headers = "", []string{aclHeader, "bucket-owner-full-control"}
		}
		require.Empty(t, f.requireCode("NoSuchKey", "PUT", target, body, headers...).header.Get(versionIDHeader), target)
	}
}
