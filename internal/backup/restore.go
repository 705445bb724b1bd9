package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
)

// RestoreResult counts the outcomes of Restore. Each key has one.
type RestoreResult struct {
	RestoredCount int `json:"restored_count"`
	// UnknownCount objects are not in the file, and were made private.
	UnknownCount int `json:"unknown_count"`
	// MissingCount objects are in the file but not in the bucket.
	MissingCount int `json:"missing_count"`
	// ChangedCount objects have other data than the saved ones, and were made private.
	ChangedCount int `json:"changed_count"`
	// PartialCount objects have their saved data, but lack a saved attribute.
	PartialCount int  `json:"partial_count"`
	IsPublic     bool `json:"public"`
}

// restorer holds the state of one Restore.
type restorer struct {
	Bucket
	mutex  sync.Mutex
	result RestoreResult
}

// recordOutcome increments count, a field of r.result, and reports problem unless it is empty.
func (r *restorer) recordOutcome(count *int, key, problem string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if *count++; problem != "" {
		r.ReportProblem(key, problem)
	}
}

// Restore applies the output of Save to a private bucket, and makes it public last, in one request. Unless allowsMissing
// is set, it fails before that if any saved object or attribute is missing. On a bucket that already has the saved
// public access it changes nothing, and succeeds only if no change is needed.
func (b *Bucket) Restore(ctx context.Context, input io.Reader, allowsMissing bool) (*RestoreResult, error) {
	file, err := newFileReader(input, b.Name)
	if err != nil {
		return nil, err
	}
	r := &restorer{Bucket: *b, result: RestoreResult{IsPublic: file.header.hasGrants(b.Name)}}
	r.bypassedRestrictions = "policy,quota"
	access, err := r.getAccess(ctx)
	if err != nil {
		return nil, err
	}
	if r.isReadOnly = access.hasGrants(b.Name); r.isReadOnly && access != file.header.bucketAccess {
		err = errReadOnly
	} else if err = cmp.Or(access.checkDenies(file.header.bucketAccess, b.Name), r.bypassSavedAccessBlock(ctx, file.header.accessBlock)); err == nil {
		err = r.restoreObjects(ctx, file)
	}
	switch result := r.result; {
	case errors.Is(err, errReadOnly):
		return nil, fmt.Errorf("bucket %q is already public and differs from the file; delete its policy, set its ACL to private and repeat the command: %w", b.Name, err)
	case err != nil:
		return nil, err
	case result.MissingCount+result.ChangedCount+result.PartialCount > 0 && !allowsMissing:
		return nil, fmt.Errorf("of the saved objects, %d are missing, %d have other data and %d lack an attribute, so the public access of bucket %q "+
			"is unchanged; finish the copy, or pass --allow-missing", result.MissingCount, result.ChangedCount, result.PartialCount, b.Name)
	case !r.isReadOnly:
		if err := r.putAccess(ctx, file.header.bucketAccess); err != nil {
			return nil, fmt.Errorf("the objects are restored, but it is unknown whether bucket %q became public; repeat the command: %w", b.Name, err)
		}
	}
	return &r.result, nil
}

func (r *restorer) restoreObjects(ctx context.Context, file *fileReader) error {
	// An object that this creates precedes a listed key, or follows the whole listing, so it is never listed.
	file.handleUnmatched = func(saved *record) error { return r.restoreAbsentObject(ctx, saved) }
	_, err := r.walkPages(ctx, func(page []record) (err error) {
		records := make([]*record, len(page))
		for index := range page {
			if records[index], err = file.findRecord(page[index].Key); err != nil {
				return err
			}
		}
		return runConcurrently(ctx, len(page), func(ctx context.Context, index int) error {
			return r.restoreObject(ctx, page[index].Key, records[index])
		})
	})
	if err != nil {
		return err
	}
	return file.skipRemainder()
}

func (r *restorer) restoreAbsentObject(ctx context.Context, saved *record) error {
	if saved.Size > 0 || !saved.isOmittedByRclone() {
		r.recordOutcome(&r.result.MissingCount, saved.Key, "is missing")
		return nil
	}
	if err := r.createEmptyObject(ctx, saved); err != nil {
		return err
	}
	return r.restoreObject(ctx, saved.Key, saved)
}

// restoreObject takes a nil saved for a key that the file lacks.
func (r *restorer) restoreObject(ctx context.Context, key string, saved *record) error {
	current, err := r.readRecord(ctx, key)
	if err != nil {
		return err
	}
	if current == nil {
		if saved != nil {
			r.recordOutcome(&r.result.MissingCount, key, "was deleted during the restore")
		}
		return nil
	}
	switch isSame, err := r.hasSavedData(ctx, current, saved); {
	case err != nil:
		return err
	case isSame:
		problem, err := r.applyAttributes(ctx, current, saved)
		if problem == "" {
			r.recordOutcome(&r.result.RestoredCount, key, "")
		} else {
			r.recordOutcome(&r.result.PartialCount, key, problem)
		}
		return err
	case current.ACL != privateACL:
		if _, _, err := r.sendRequest(ctx, http.MethodPut, key, aclQuery+privateACL, ""); err != nil {
			return err
		}
	}
	if saved == nil {
		r.recordOutcome(&r.result.UnknownCount, key, "is not in the file, and is now private")
	} else {
		r.recordOutcome(&r.result.ChangedCount, key, "has other data than the saved object, and is now private")
	}
	return nil
}
