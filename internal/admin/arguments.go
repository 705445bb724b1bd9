package admin

import (
	"fmt"
	"net/http"

	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

func findNode(m *cluster.Map, name string) (*cluster.Node, error) {
	if node := m.FindNode(name); node != nil {
		return node, nil
	}
	return nil, fmt.Errorf("%w: name %q", control.ErrNoSuchNode, name)
}

func findBucket(m *cluster.Map, name string) (*cluster.Bucket, error) {
	if bucket := m.Buckets[name]; bucket != nil {
		return bucket, nil
	}
	return nil, fmt.Errorf("%w: name %q", control.ErrNoSuchBucket, name)
}

// findBucketFilter returns the ID of the named bucket, or zero, which selects all buckets, for an empty name.
func findBucketFilter(m *cluster.Map, name string) (cluster.BucketID, error) {
	if name == "" {
		return 0, nil
	}
	bucket, err := findBucket(m, name)
	if err != nil {
		return 0, err
	}
	return bucket.ID, nil
}

func newBadRequest(format string, values ...any) error {
	return newError(http.StatusBadRequest, format, values...)
}
