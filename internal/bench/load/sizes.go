package load

import "github.com/kavrel/kavrel/internal/bench/payload"

// MeanMediaSize is the approximate mean size after SelectMediaSizes.
const MeanMediaSize = 2e6

// sizeClass is a uniform range of sizes that percent of the objects have.
type sizeClass struct {
	percent          uint64
	minSize, maxSize int64
}

// mediaClasses are thumbnails, photos and videos.
var mediaClasses = []sizeClass{{65, 10e3, 100e3}, {34, 2e6, 6e6}, {1, 20e6, 100e6}}

// SelectMediaSizes replaces the uniform range of sizes with a mix of thumbnails, photos and videos.
func (c *DatasetConfig) SelectMediaSizes() {
	c.sizeClasses, c.MinSize, c.MaxSize = mediaClasses, mediaClasses[0].minSize, mediaClasses[len(mediaClasses)-1].maxSize
}

func (d *dataset) getSize(keyIndex int, version uint32) int64 {
	hash, class := d.hashVersion(keyIndex, version), sizeClass{minSize: d.MinSize, maxSize: d.MaxSize}
	percentile := payload.Mix(hash, 0) % 100
	for _, class = range d.sizeClasses {
		if percentile < class.percent {
			break
		}
		percentile -= class.percent
	}
	return class.minSize + int64(hash>>16)%(class.maxSize-class.minSize+1)
}
