package backup

import (
	"context"
	"net/url"
	"path"
	"strings"
)

// collisionFinder finds the keys that make rclone omit other keys. rclone compares the entries of a directory by their base name, and
// silently keeps one of each. An entry with an empty name has the base name of its directory.
type collisionFinder struct {
	bucket *Bucket
	// previousKey has been checked. Keys arrive in ascending order, so each directory is checked once.
	previousKey string
}

// findCollision returns a key that rclone confuses with saved, or "".
func (f *collisionFinder) findCollision(ctx context.Context, saved *record) (string, error) {
	key, previousKey := saved.Key, f.previousKey
	f.previousKey = key
	for end := range len(key) {
		directory := key[:end+1]
		if !strings.HasSuffix(directory, "/") {
			continue
		}
		sibling := directory + path.Base(directory)
		if directory == key && saved.Size > 0 {
			if first, err := f.bucket.findFirstKey(ctx, sibling); err != nil || first == sibling {
				return first, err
			}
		}
		if strings.HasPrefix(key, directory+"/") && !strings.HasPrefix(previousKey, directory+"/") && !strings.HasSuffix(sibling, "/") {
			if first, err := f.bucket.findFirstKey(ctx, sibling+"/"); err != nil || first != "" {
				return first, err
			}
		}
	}
	return "", nil
}

// findFirstKey returns "" if no key has prefix.
func (b *Bucket) findFirstKey(ctx context.Context, prefix string) (string, error) {
	var page struct{ Contents []record }
	err := b.getPage(ctx, url.Values{"list-type": {"2"}, "encoding-type": {"url"}, "prefix": {prefix}, "max-keys": {"1"}}, &page)
	if err != nil || len(page.Contents) == 0 {
		return "", err
	}
	return url.PathUnescape(page.Contents[0].Key)
}
