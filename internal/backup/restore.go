package backup

import (
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/kavrel/kavrel/internal/cluster"
	"github.com/kavrel/kavrel/internal/object"
)

// RestoreResult counts the outcomes of Restore.
type RestoreResult struct {
	RestoredCount int `json:"restored_count"`
	// UnknownCount objects are not in the file with the same data, and were made private.
	UnknownCount int `json:"unknown_count"`
	// MissingCount objects are in the file but not in the bucket.
	MissingCount int `json:"missing_count"`
	// KeptRetentionCount objects already had a retention that the saved one may not replace.
	KeptRetentionCount int  `json:"kept_retention_count"`
	IsPublic           bool `json:"public"`
}

// Restore applies the output of Save to a private bucket. The bucket becomes public last, so an error leaves it
// private. Unless allowsMissing is set, a missing object prevents that, since a later copy would lack its ACL.
func (b *Bucket) Restore(ctx context.Context, input io.Reader, allowsMissing bool) (*RestoreResult, error) {
	file, err := newFileReader(input, b.Name)
	if err != nil {
		return nil, err
	}
	switch access, err := b.getAccess(ctx); {
	case err != nil:
		return nil, err
	case access != bucketAccess{}:
		return nil, fmt.Errorf("bucket %q is already public; expected a private bucket, as `kavrel cluster import` creates it", b.Name)
	}
	result, err := b.restoreObjects(ctx, file)
	if err != nil {
		return nil, err
	}
	result.IsPublic = file.header.bucketAccess != bucketAccess{}
	if result.IsPublic && result.MissingCount > 0 && !allowsMissing {
		return nil, fmt.Errorf("bucket %q stays private, because it lacks %d of the saved objects; finish the copy, or pass --allow-missing",
			b.Name, result.MissingCount)
	}
	if err = b.putDocument(ctx, "", "policy", file.header.Policy); err == nil && file.header.IsPublicRead {
		err = b.putACL(ctx, "", publicReadACL)
	}
	return result, err
}

func (b *Bucket) restoreObjects(ctx context.Context, file *fileReader) (*RestoreResult, error) {
	var unknownCount, keptRetentionCount atomic.Int64
	objectCount, err := b.walkPages(ctx, func(page []record) (err error) {
		records := make([]*record, len(page))
		for index := range page {
			if records[index], err = file.findRecord(page[index].Key); err != nil {
				return err
			}
		}
		return runConcurrently(ctx, len(page), func(ctx context.Context, index int) error {
			switch isSame, err := b.hasSavedData(ctx, &page[index], records[index]); {
			case err != nil:
				return err
			case isSame:
				return b.restoreObject(ctx, records[index], &keptRetentionCount)
			}
			unknownCount.Add(1)
			return b.putACL(ctx, page[index].Key, privateACL)
		})
	})
	if err == nil {
		err = file.skipRemainder()
	}
	return &RestoreResult{
		RestoredCount: objectCount - int(unknownCount.Load()), UnknownCount: int(unknownCount.Load()),
		MissingCount: file.skippedCount, KeptRetentionCount: int(keptRetentionCount.Load()),
	}, err
}

// restoreObject never removes the ACL private, a legal hold or a part of a retention.
func (b *Bucket) restoreObject(ctx context.Context, saved *record, keptRetentionCount *atomic.Int64) error {
	now := time.Now()
	isRetained := saved.RetainUntil.After(now)
	if saved.ACL == inheritedACL && saved.Tagging == "" && !saved.HasLegalHold && !isRetained {
		return nil
	}
	current, err := b.readRecord(ctx, saved.Key)
	if err != nil || current == nil {
		return err
	}
	if saved.ACL != inheritedACL && current.ACL != privateACL {
		err = b.putACL(ctx, saved.Key, saved.ACL)
	}
	if err == nil && saved.HasLegalHold {
		err = b.putDocument(ctx, saved.Key, "legal-hold", "<LegalHold><Status>ON</Status></LegalHold>")
	}
	switch {
	case err != nil || !isRetained:
	case current.getRetention().AllowsChange(saved.getRetention(), now.UnixMilli(), false):
		err = b.putDocument(ctx, saved.Key, "retention", fmt.Sprintf("<Retention><Mode>%s</Mode><RetainUntilDate>%s</RetainUntilDate></Retention>",
			saved.RetentionMode, saved.RetainUntil.Format(time.RFC3339Nano)))
	default:
		keptRetentionCount.Add(1)
	}
	if err != nil {
		return err
	}
	// Tags follow the lock, because a lifecycle rule may select them.
	return b.putDocument(ctx, saved.Key, "tagging", saved.Tagging)
}

func (r *record) getRetention() object.Retention {
	return object.Retention{Mode: cluster.RetentionMode(r.RetentionMode), UntilUnixMilli: r.RetainUntil.UnixMilli()}
}
