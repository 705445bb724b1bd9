package s3api

import (
	"time"

	"github.com/kavrel/kavrel/internal/model/object"
)

// checkCallFence refuses an attempt that was signed before cluster.Map.CallFenceUnixMilli. A waiting client signs a new one.
func (r *request) checkCallFence() error {
	clusterMap := r.server.backend.GetMap()
	if clusterMap == nil || clusterMap.CallFenceUnixMilli == 0 {
		return nil
	}
	// A fence in the future results from a wrong clock. It would refuse every client.
	if fence := time.UnixMilli(clusterMap.CallFenceUnixMilli); r.signedTime.Before(fence) && !r.startTime.Before(fence) && r.isMutation() && r.newCall() != nil {
		return object.ErrServiceUnavailable.WithMessage("The request was signed at %s, before the cluster's upgrade at %s, so it cannot be told from a duplicate.",
			r.signedTime.UTC().Format(time.RFC3339), fence.UTC().Format(time.RFC3339))
	}
	return nil
}
