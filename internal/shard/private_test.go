package shard

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/object"
)

func TestPublicListingSkipsABoundedNumberOfPrivateObjects(t *testing.T) {
	f := newFixture(t)
	putPrivate := func(key string) {
		command := f.newPut(key)
		command.Put.Attributes.IsPrivate = true
		f.requireSuccess(command)
	}
	list := func(after string) *object.QueryResult {
		return f.query("", object.Query{List: &object.ListQuery{After: object.Marker{Key: after}, Limit: 10, OmitsPrivate: true}})
	}
	f.put("a")
	f.put("z")
	for index := range maxOmittedRowCount {
		putPrivate(fmt.Sprint("m", index))
	}
	require.Len(t, list("").Entries, 2)

	putPrivate("n")
	page := list("")
	require.True(t, page.IsTruncated)
	require.Len(t, page.Entries, 1)
	require.ErrorIs(t, list("a").Error, object.ErrAccessDenied)
}
