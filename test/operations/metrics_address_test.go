package operations

import (
	"io"
	"net"
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/localcluster"
)

func TestMetricsNameBucketsOnlyWhileNoOtherHostCanReadThem(t *testing.T) {
	t.Parallel()
	cluster := newCluster(t, localcluster.Config{NodeCount: 2, ShardCount: 1})
	local, exposed, config := cluster.GetNode(0), cluster.GetNode(1), cluster.GetConfig()
	metricsAddress := net.JoinHostPort(config.Host, strconv.Itoa(config.BasePort+2))
	exposed.ExtraEnvironment = []string{"KAVREL_METRICS_ADDR=" + metricsAddress}
	require.NoError(t, cluster.Start(t.Context()))
	requireResult(cluster.RunAdminCommand(t.Context(), "bucket", "create", bucketName))(t)
	getMetrics := func(address string) string {
		response := requireResult(http.Get("http://" + address + "/metrics"))(t)
		defer response.Body.Close()
		return string(requireResult(io.ReadAll(response.Body))(t))
	}
	require.Contains(t, getMetrics(local.AdminAddress), `kavrel_usage_bytes{bucket="`+bucketName+`"}`)
	require.Contains(t, getMetrics(metricsAddress), `kavrel_usage_bytes{bucket="(other)"}`)
	require.NotContains(t, getMetrics(metricsAddress), bucketName)

	exposed.AdminAddress = metricsAddress
	_, err := exposed.RunAdminCommand(t.Context(), "status")
	require.ErrorContains(t, err, "need the node's --admin-addr")
}
