package s3api

import (
	"cmp"
	"net/http"
	"slices"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/policy"
)

type deleteRequest struct {
	Quiet   bool
	Objects []objectIdentifier `xml:"Object"`
}

func (*deleteRequest) listRootNames() []string { return []string{"Delete"} }

type objectIdentifier struct {
	Key string
	// The other fields are nil if their element is absent.
	VersionID        *string `xml:"VersionId"`
	ETag             *string
	Size             *string
	LastModifiedTime *string
}

type deleteResponse struct {
	Deleted []deleteEntry
	Errors  []deleteEntry `xml:"Error"`
}

type deleteEntry struct {
	Key                   exactText
	VersionID             string `xml:"VersionId,omitempty"`
	DeleteMarker          bool   `xml:",omitempty"`
	DeleteMarkerVersionID string `xml:"DeleteMarkerVersionId,omitempty"`
	Code                  string `xml:",omitempty"`
	Message               string `xml:",omitempty"`
}

func deleteObject(r *request) (err error) {
	item := object.DeleteItem{Key: r.key}
	if item.VersionID, err = r.getVersionID(); err != nil {
		return err
	}
	if item.Conditions, err = r.parseConditions(r.http.Header); err != nil {
		return err
	}
	results, err := r.runDelete([]object.DeleteItem{item})
	if err != nil {
		return err
	}
	if results[0].Error != nil {
		return results[0].Error
	}
	r.setHeader(versionIDHeader, results[0].VersionID.String())
	if results[0].IsDeleteMarker {
		r.setHeader(deleteMarkerHeader, "true")
	}
	return r.writeStatus(http.StatusNoContent)
}

func (r *request) runDelete(items []object.DeleteItem) ([]object.DeleteResult, error) {
	if len(items) == 0 && r.bucket.ID != 0 {
		return nil, nil
	}
	bypassesGovernance := !slices.ContainsFunc(items, func(item object.DeleteItem) bool { return !r.bypassesGovernance(item.Key) })
	result, err := r.runCommand(&object.Command{Delete: &object.Delete{Items: items, BypassesGovernance: bypassesGovernance}})
	if err != nil {
		return nil, err
	}
	return result.Deleted, nil
}

func deleteObjects(r *request) error {
	var document deleteRequest
	if err := r.readXML(maxBatchBytes, &document); err != nil {
		return err
	}
	if len(document.Objects) == 0 || len(document.Objects) > object.MaxPageSize {
		return errMalformedXML.WithMessage("The request names %d objects, expected 1 to %d.", len(document.Objects), object.MaxPageSize)
	}
	var response deleteResponse
	addError := func(key, versionID string, err error) {
		converted, _ := r.convertError(err)
		r.auditDeletion(key, versionID, converted)
		response.Errors = append(response.Errors,
			deleteEntry{Key: exactText(key), VersionID: versionID, Code: converted.Code, Message: converted.Message})
	}
	var items []object.DeleteItem
	for _, identifier := range document.Objects {
		if item, err := r.parseDeleteItem(identifier); err != nil {
			addError(identifier.Key, getOrZero(identifier.VersionID), err)
		} else {
			items = append(items, item)
		}
	}
	results, err := r.runDelete(items)
	if failedIndex := slices.IndexFunc(results, func(result object.DeleteResult) bool { return result.Error != nil && result.Error.IsRetryable() }); failedIndex >= 0 {
		// Clients retry a 503, but not an error entry in a 200. The deletes that succeeded are safe to repeat.
		err = results[failedIndex].Error
	}
	if err != nil {
		failure, _ := r.convertError(err)
		for _, item := range items {
			r.auditDeletion(item.Key, item.VersionID.String(), failure)
		}
		return err
	}
	for index, result := range results {
		key, versionID := items[index].Key, items[index].VersionID.String()
		switch {
		case result.Error != nil:
			addError(key, versionID, result.Error)
		default:
			if r.auditDeletion(key, cmp.Or(result.VersionID.String(), versionID), nil); document.Quiet {
				continue
			}
			entry := deleteEntry{Key: exactText(key), VersionID: versionID, DeleteMarker: result.IsDeleteMarker}
			if result.IsDeleteMarker {
				entry.DeleteMarkerVersionID = result.VersionID.String()
			}
			response.Deleted = append(response.Deleted, entry)
		}
	}
	return r.writeXML("DeleteResult", response)
}

// parseDeleteItem validates and authorizes one object of a DeleteObjects request.
func (r *request) parseDeleteItem(identifier objectIdentifier) (item object.DeleteItem, err error) {
	switch item.Key = identifier.Key; {
	case !r.hasRightOn(policy.DeleteObject.SelectVersion(identifier.VersionID != nil), item.Key):
		return item, object.ErrAccessDenied
	case item.Key == "":
		return item, object.ErrInvalidArgument.WithMessage("The key is empty.")
	case len(item.Key) > object.MaxKeyLength:
		return item, errKeyTooLong
	case isEmptyElement(identifier.ETag) || isEmptyElement(identifier.Size) || isEmptyElement(identifier.LastModifiedTime):
		return item, object.ErrInvalidArgument.WithMessage("ETag, Size or LastModifiedTime is empty.")
	case identifier.VersionID != nil:
		if item.VersionID, err = parseVersionID(*identifier.VersionID); err != nil {
			return item, err
		}
	}
	item.Conditions, err = newConditions(getOrZero(identifier.ETag), getOrZero(identifier.Size), getOrZero(identifier.LastModifiedTime))
	return item, err
}

func isEmptyElement(text *string) bool { return text != nil && *text == "" }
