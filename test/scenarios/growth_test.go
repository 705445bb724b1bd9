package scenarios

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

func TestMetadataStopsGrowingUnderOverwrites(t *testing.T) {
	// A shard drops the older of two generations of call results every callGenerationTime.
	const callGenerationTime, writeInterval = 32 * time.Minute, 2 * time.Second
	runScenario(t, simcluster.Config{}, func(t *testing.T, f *fixture) {
		gateway, writeCount := f.GetMachine(0), 0
		countRowsAfterOverwrites := func(duration time.Duration) (rowCount int) {
			for range duration / writeInterval {
				writeCount++
				response, err := gateway.SendS3Request(t.Context(), simcluster.Request{
					Method: http.MethodPut, Target: "/" + bucketName + "/" + formatKey(writeCount%10), Body: makeBody(100),
					Header: http.Header{"Amz-Sdk-Invocation-Id": {fmt.Sprint(writeCount)}, "Amz-Sdk-Request": {"attempt=1"}},
				})
				require.NoError(t, err)
				require.Equal(t, http.StatusOK, response.Status)
				time.Sleep(writeInterval)
			}
			iterator, err := gateway.GetNode().Metadata.NewIter(nil)
			require.NoError(t, err)
			for isValid := iterator.First(); isValid; isValid = iterator.Next() {
				rowCount++
			}
			require.NoError(t, iterator.Close())
			return rowCount
		}
		rowCount := countRowsAfterOverwrites(callGenerationTime + 2*time.Minute)
		const allowedGrowth = int(callGenerationTime/writeInterval) / 5
		require.Less(t, countRowsAfterOverwrites(callGenerationTime), rowCount+allowedGrowth)
	})
}
