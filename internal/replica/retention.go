package replica

import (
	"time"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

// addDefaultRetention gives a command of cluster version 1 the default retention that its gateway has missed, if
// clusterMap, which may be nil, has a newer record of its bucket. It copies the operation that it changes.
func addDefaultRetention(command *object.Command, clusterMap *cluster.Map) {
	if clusterMap == nil {
		return
	}
	now := time.UnixMilli(command.UnixMilli)
	for _, bucket := range clusterMap.Buckets {
		switch {
		case bucket.ID != command.Bucket.ID || bucket.Revision <= command.Bucket.Revision:
		case command.Put != nil:
			command.Put = new(*command.Put)
			command.Put.Attributes.Lock = command.Put.Attributes.Lock.WithDefaultRetention(bucket.ObjectLock, now)
		case command.CompleteUpload != nil:
			command.CompleteUpload = new(*command.CompleteUpload)
			command.CompleteUpload.DefaultRetention = object.Lock{}.WithDefaultRetention(bucket.ObjectLock, now).Retention
		}
	}
}
