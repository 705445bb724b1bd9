package control

import (
	"github.com/kavrel/kavrel/internal/base/codec"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

// addsData reports whether c enlarges m. It is false for the repetition of a command that has taken effect.
func (c *command) addsData(m *cluster.Map) bool {
	switch {
	case c.CreateBucket != nil:
		return m.Buckets[c.CreateBucket.Name] == nil
	case c.CreateAccessKey != nil:
		return m.AccessKeys[c.CreateAccessKey.ID] == nil
	case c.UpdateBucket != nil:
		current := m.Buckets[c.UpdateBucket.Name]
		return current != nil && current.Revision < c.UpdateBucket.Revision && measureOptionalSettings(c.UpdateBucket) > measureOptionalSettings(current)
	}
	return false
}

// measureOptionalSettings omits the settings that can free data, protect it or restrict access to it.
func measureOptionalSettings(bucket *cluster.Bucket) (byteCount int) {
	return len(codec.Marshal(&cluster.Bucket{CORSRules: bucket.CORSRules, Tags: bucket.Tags}))
}
