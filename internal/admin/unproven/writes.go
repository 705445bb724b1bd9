package unproven

import (
	"context"
	"errors"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/object"
)

// queryFunc runs a linearizable query on the shard of an unproven log.
type queryFunc func(context.Context, *object.Query) (*object.QueryResult, error)

// listLackingWrites returns the Operation and the Key of each write of command whose effect the shard does not show.
// A command that changes no object or part has none.
func listLackingWrites(ctx context.Context, query queryFunc, command *object.Command) (writes []adminapi.UnprovenWrite, err error) {
	write, isPresent := adminapi.UnprovenWrite{Key: command.Key}, false
	switch {
	case command.Delete != nil:
		return listLackingDeletes(ctx, query, command)
	case command.Put != nil:
		write.Operation = "put"
		if isPresent, err = hasContent(ctx, query, command); !isPresent && err == nil {
			// The client's retry has other chunks.
			var version *object.Version
			version, err = findVersion(ctx, query, command, object.DeleteItem{Key: command.Key})
			isPresent = version != nil && !version.IsDeleteMarker && version.ETag == command.Put.ETag
		}
	case command.PutPart != nil:
		write.Operation = "put-part"
		isPresent, err = hasContent(ctx, query, command)
	case command.CompleteUpload != nil:
		write.Operation = "complete-upload"
	case command.ReplaceMetadata != nil:
		write.Operation = "replace-metadata"
	case command.UpdateVersion != nil:
		write.Operation = "update-version"
	default:
		return nil, nil
	}
	if isPresent || err != nil {
		return nil, err
	}
	return []adminapi.UnprovenWrite{write}, nil
}

func listLackingDeletes(ctx context.Context, query queryFunc, command *object.Command) (writes []adminapi.UnprovenWrite, err error) {
	for _, item := range command.Delete.Items {
		version, err := findVersion(ctx, query, command, item)
		if err != nil {
			return nil, err
		}
		if version != nil && (item.VersionID != 0 || !version.IsDeleteMarker) {
			writes = append(writes, adminapi.UnprovenWrite{Operation: "delete", Key: item.Key})
		}
	}
	return writes, nil
}

// hasContent reports whether the shard refers to the chunks of command, which it adds together.
func hasContent(ctx context.Context, query queryFunc, command *object.Command) (bool, error) {
	content := command.GetContent()
	if len(content.Chunks) == 0 {
		return false, nil
	}
	result, err := query(ctx, &object.Query{Bucket: command.Bucket.ID, Key: command.Key, ChunkOwner: &content.Chunks[0].Reference.ID})
	if err != nil {
		return false, err
	}
	return result.ChunkOwner != nil, nil
}

// findVersion returns the version or delete marker that item names in the bucket of command, or nil.
func findVersion(ctx context.Context, query queryFunc, command *object.Command, item object.DeleteItem) (*object.Version, error) {
	result, err := query(ctx, &object.Query{Bucket: command.Bucket.ID, Key: item.Key, Get: &object.GetQuery{VersionID: item.VersionID, IsHead: true}})
	switch {
	case err != nil:
		return nil, err
	case result.Version != nil || errors.Is(result.Error, object.ErrNoSuchKey) || errors.Is(result.Error, object.ErrNoSuchVersion):
		return result.Version, nil
	}
	return nil, result.Error
}
