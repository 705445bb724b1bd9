package repair

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestSmallUploadLimitIsUsedAndLeavesItsReserve(t *testing.T) {
	runWithNodes(t, 1, func(t *testing.T, nodes []testNode) {
		service := nodes[0].Service
		for limit, minShare := range map[int64]float64{200 << 10: 0.7, 1 << 20: 0.9, 100 << 20: 0.96} {
			service.config.UploadBytesPerSecond = limit
			service.applyUploadLimit()
			bytesPerSecond, burst := int64(service.config.UploadLimiter.Limit()), int64(service.config.UploadLimiter.Burst())
			assert.Greater(t, float64(bytesPerSecond)/float64(limit), minShare, "limit=%d", limit)
			assert.GreaterOrEqual(t, limit-bytesPerSecond-burst, min(limit/4, minHandshakeReserve), "limit=%d", limit)
		}
	})
}
