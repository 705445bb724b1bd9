package object

import (
	"net/http"
	"slices"

	"github.com/kavrel/kavrel/internal/model/cluster"
)

// ErrInsufficientStorage has a status that SDKs do not retry.
var ErrInsufficientStorage = &Error{
	Code: "InsufficientStorage", HTTPStatus: http.StatusInsufficientStorage,
	Message: "The disks of the object's replicas are full. Delete objects or add capacity.",
}

// AddsData reports whether commands like c can enlarge a shard without bound. It excludes what a deletion may have to
// be preceded by, such as the end of a legal hold, and the completion of an upload, whose parts are stored already.
func (c *Command) AddsData() bool {
	return c.GetContent() != nil || c.CreateUpload != nil || c.ReplaceMetadata != nil || c.UpdateVersion != nil && len(c.UpdateVersion.Tags) > 0
}

// AddsDeleteMarker reports whether c is a deletion that frees nothing for some key, and stores a new version instead.
func (c *Command) AddsDeleteMarker() bool {
	return c.Delete != nil && c.Bucket.Versioning == cluster.VersioningEnabled &&
		slices.ContainsFunc(c.Delete.Items, func(item DeleteItem) bool { return item.VersionID == 0 })
}
