package unproven

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/chunk"
	"github.com/kavrel/kavrel/internal/model/object"
)

func makeContent(sequence uint64) object.Content {
	return object.Content{Chunks: []chunk.Stored{{Reference: chunk.Reference{ID: chunk.NewID(1, sequence, 0)}}}}
}

// queryFixedShard has chunk 1, the object "present" with ETag "a", and a delete marker for "deleted".
func queryFixedShard(_ context.Context, query *object.Query) (*object.QueryResult, error) {
	switch {
	case query.ChunkOwner != nil && *query.ChunkOwner == chunk.NewID(1, 1, 0):
		return &object.QueryResult{ChunkOwner: &object.ChunkOwner{}}, nil
	case query.Key == "present":
		return &object.QueryResult{Version: &object.Version{Summary: object.Summary{ETag: "a"}}}, nil
	case query.Key == "deleted":
		return &object.QueryResult{Version: &object.Version{Summary: object.Summary{IsDeleteMarker: true}}, Error: object.ErrNoSuchKey}, nil
	case query.Key == "refused":
		return &object.QueryResult{Error: object.ErrServiceUnavailable}, nil
	}
	return &object.QueryResult{Error: object.ErrNoSuchKey}, nil
}

func TestOnlyWritesWithoutTheirEffectAreListed(t *testing.T) {
	deleteItems := []object.DeleteItem{{Key: "absent"}, {Key: "deleted"}, {Key: "present"}, {Key: "deleted", VersionID: 7}}
	for name, test := range map[string]struct {
		command  object.Command
		expected []string
	}{
		"put with a referenced chunk": {object.Command{Key: "absent", Put: &object.Put{Content: makeContent(1)}}, nil},
		"repeated put":                {object.Command{Key: "present", Put: &object.Put{Content: makeContent(2), ETag: "a"}}, nil},
		"lost overwrite":              {object.Command{Key: "present", Put: &object.Put{Content: makeContent(2), ETag: "b"}}, []string{"put present"}},
		"lost empty object":           {object.Command{Key: "absent", Put: &object.Put{}}, []string{"put absent"}},
		"referenced part":             {object.Command{Key: "absent", PutPart: &object.PutPart{Content: makeContent(1)}}, nil},
		"lost part":                   {object.Command{Key: "absent", PutPart: &object.PutPart{Content: makeContent(2)}}, []string{"put-part absent"}},
		"completion":                  {object.Command{Key: "present", CompleteUpload: &object.CompleteUpload{}}, []string{"complete-upload present"}},
		"deletes":                     {object.Command{Delete: &object.Delete{Items: deleteItems}}, []string{"delete present", "delete deleted"}},
		"maintenance":                 {object.Command{AdvanceEpoch: &object.AdvanceEpoch{}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			writes, err := listLackingWrites(t.Context(), queryFixedShard, &test.command)
			require.NoError(t, err)
			var actual []string
			for _, write := range writes {
				actual = append(actual, write.Operation+" "+write.Key)
			}
			require.Equal(t, test.expected, actual)
		})
	}
}

func TestFailedQueryProvesNoWrite(t *testing.T) {
	command := &object.Command{Delete: &object.Delete{Items: []object.DeleteItem{{Key: "refused"}}}}
	_, err := listLackingWrites(t.Context(), queryFixedShard, command)
	require.ErrorIs(t, err, object.ErrServiceUnavailable)
	_, err = listLackingWrites(t.Context(), func(context.Context, *object.Query) (*object.QueryResult, error) { return nil, errors.New("no leader") }, command)
	require.Error(t, err)
}
