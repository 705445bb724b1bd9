package process

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/admin/history"
	"github.com/kavrel/kavrel/internal/bench/testbed"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

func TestHistoryWorksBesideReleasedNodes(t *testing.T) {
	config := buildConfig(t, 3)
	config.Binary = buildRelease(t, cluster.MinServingVersion)
	require.NoError(t, testbed.Run(t.Context(), config, func(ctx context.Context, bed *testbed.Testbed) error {
		node, root := bed.GetNode(0), bed.GetConfig().Credentials
		jar, err := cookiejar.New(nil)
		if err := errors.Join(err, restartWithBinary(ctx, bed, node, binaryPath)); err != nil {
			return err
		}
		client, baseURL := &http.Client{Jar: jar, Timeout: healTimeout}, "http://"+node.AdminAddress+"/console/"
		login, err := client.PostForm(baseURL+"session", url.Values{"access_key": {root.AccessKey}, "secret_key": {root.SecretKey}})
		if err != nil {
			return err
		}
		defer login.Body.Close()
		readDocument := func(path string, document any) error {
			response, err := client.Get(baseURL + path)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			if response.StatusCode != http.StatusOK {
				return fmt.Errorf("GET %s: status %d", path, response.StatusCode)
			}
			return json.NewDecoder(response.Body).Decode(document)
		}
		return waitUntil("the history has a point of the new node, and the overview the counters of all", func() (bool, error) {
			var document history.Document
			var overview struct{ Traffic map[string]history.Counters }
			err := errors.Join(readDocument("history?range=1d", &document), readDocument("overview", &overview))
			return len(overview.Traffic) == 3 && slices.ContainsFunc(document.Points, func(point history.Point) bool { return point.NodeCount == 1 }), err
		})
	}))
}
