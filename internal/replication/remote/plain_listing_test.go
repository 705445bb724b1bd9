package remote

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// listingStore lists one entry for each key. Keys that end in "0" are delete markers, which follow the versions of a response.
type listingStore struct {
	keys           []string
	ignoresMarkers bool
}

func (s *listingStore) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	var versions, markers string
	for _, key := range s.keys {
		if marker := r.FormValue("key-marker"); key <= marker || !strings.HasPrefix(key, r.FormValue("prefix")) || s.ignoresMarkers && marker != "" {
			continue
		}
		if strings.HasSuffix(key, "0") {
			markers += "<DeleteMarker><Key>" + key + "</Key></DeleteMarker>"
		} else {
			versions += "<Version><Key>" + key + "</Key></Version>"
		}
	}
	_, _ = fmt.Fprint(w, "<ListVersionsResult>", versions, markers, "</ListVersionsResult>")
}

func openListing(t *testing.T, store *listingStore) keyListing {
	server := httptest.NewServer(store)
	t.Cleanup(server.Close)
	bucket, err := Open(&cluster.Remote{Endpoint: server.URL, Region: "us-east-1", AccessKeyID: "id", Secret: "secret"}, "photos", 1, nil, nil)
	require.NoError(t, err)
	t.Cleanup(bucket.Close)
	return keyListing{bucket.(*plainBucket), true}
}

func TestPagesHaveEachKeyOnce(t *testing.T) {
	store := &listingStore{}
	listing := openListing(t, store)
	rapid.Check(t, func(t *rapid.T) {
		store.keys = slices.Sorted(slices.Values(rapid.SliceOfNDistinct(rapid.StringMatching(`[-/01]{1,4}`), 0, 20, rapid.ID).Draw(t, "keys")))
		prefix, startAfter := rapid.StringMatching(`[-/01]{0,2}`).Draw(t, "prefix"), rapid.StringMatching(`[-/01]{0,4}`).Draw(t, "startAfter")
		expected := slices.DeleteFunc(slices.Clone(store.keys), func(key string) bool { return key <= startAfter || !strings.HasPrefix(key, prefix) })
		var listedKeys []string
		for count := rapid.IntRange(1, 4).Draw(t, "count"); ; startAfter = slices.Max(listedKeys) {
			page, err := listing.readPage(t.Context(), prefix, startAfter, count)
			if require.NoError(t, err); len(page) == 0 {
				break
			}
			for _, listed := range page {
				listedKeys = append(listedKeys, listed.Key)
			}
		}
		require.ElementsMatch(t, expected, listedKeys)
	})
}

func TestPageFailsIfItsContinuationOmitsAKey(t *testing.T) {
	_, err := openListing(t, &listingStore{keys: []string{"a", "b"}, ignoresMarkers: true}).readPage(t.Context(), "", "", 1)
	require.ErrorContains(t, err, `omits key "b"`)
}
