package main

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/object"
)

func TestVerifyEndsDuringContinualDeletionsAndListsEachExtraVersion(t *testing.T) {
	// The destination has the versions 1 to 12 of one key, of which the source lacks the even ones.
	const versionCount, maxListingCount = 12, 50
	var expected []adminapi.ExtraVersion
	for id := versionCount; id > 0; id -= 2 {
		expected = append(expected, adminapi.ExtraVersion{Key: "key", VersionID: fmt.Sprint(id)})
	}
	// The size of a page before and after a wait differs as it does when versions arrive or are deleted.
	for _, pageSizes := range [][]int{{20, 20}, {20, 3}, {5, 1}, {3, 5}} {
		listingCount, waitCount := 0, 0
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == adminapi.WaitReplication.Path {
				waitCount++
				assert.NoError(t, json.NewEncoder(w).Encode(adminapi.ReplicationWait{IsDone: true, Status: &adminapi.Replication{}}))
				return
			}
			if listingCount++; listingCount > maxListingCount {
				http.Error(w, "too many listings", http.StatusBadRequest)
				return
			}
			var request adminapi.ReplicationRequest
			assert.NoError(t, json.NewDecoder(r.Body).Decode(&request))
			after, err := object.ParseMarker(request.Marker)
			assert.NoError(t, err)
			firstID := versionCount
			if after.Key != "" {
				firstID = int(after.VersionID) - 1
			}
			// Each page has another version whose deletion is under way.
			page := adminapi.ExtraVersions{Versions: []adminapi.ExtraVersion{{Key: "key", VersionID: fmt.Sprint("deleted-", listingCount)}}}
			lastID := max(firstID-pageSizes[waitCount%2]+1, 1)
			for id := firstID &^ 1; id >= lastID; id -= 2 {
				page.Versions = append(page.Versions, adminapi.ExtraVersion{Key: "key", VersionID: fmt.Sprint(id)})
			}
			if lastID > 1 {
				page.NextMarker = object.Marker{Key: "key", VersionID: object.VersionID(lastID)}.Encode()
			}
			assert.NoError(t, json.NewEncoder(w).Encode(page))
		}))
		t.Cleanup(server.Close)
		client, err := adminapi.NewClient(server.URL, "key", "secret", nil)
		require.NoError(t, err)
		command, extraCount := &replicationVerifyCommand{}, 0
		command.client = client
		listed, err := command.listDifferences(t.Context(), &terminal{stdout: io.Discard, stderr: io.Discard}, adminapi.ReplicationRequest{}, &extraCount)
		require.NoError(t, err, pageSizes)
		require.Equal(t, expected, listed.Versions, pageSizes)
		require.Equal(t, 1, waitCount, pageSizes)
	}
}
