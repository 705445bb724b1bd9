package gateway

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/test/knownissues"
)

func TestKnownIssueOverloadOfAVerySlowClusterEndsInTimeouts(t *testing.T) {
	const writeRate = 10
	runCluster(t, 1, testChunkSize, func(t *testing.T, c *fakeCluster) {
		c.modify(func() {
			for _, node := range c.nodes {
				node.storeTime = time.Second / writeRate
			}
		})
		var violation error
		for _, err := range runConcurrently(50*writeRate, func(index int) error {
			time.Sleep(time.Duration(index) * 2 * time.Second / (5 * writeRate))
			return c.putObject(fmt.Sprint(index), []byte("data"))
		}) {
			if err != nil && !errors.Is(err, object.ErrSlowDown) {
				violation = err
			}
		}
		knownissues.ExpectFailure(t, violation)
	})
}
