// Package filesearch finds a text in the files of a Pebble database, including the rows that it no longer returns.
package filesearch

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// FindFiles returns the files under directory that have one of texts, as stored or in a decompressed table.
// It continues after an error. disk must be crashable, and may be in use.
func FindFiles(disk *vfs.MemFS, directory string, texts ...string) ([]string, error) {
	return findFiles(disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))}), directory, texts)
}

func findFiles(disk vfs.FS, path string, texts []string) (paths []string, err error) {
	if info, err := disk.Stat(path); err != nil {
		return nil, err
	} else if info.IsDir() {
		names, err := disk.List(path)
		for _, name := range names {
			nestedPaths, nestedErr := findFiles(disk, disk.PathJoin(path, name), texts)
			paths, err = append(paths, nestedPaths...), errors.Join(err, nestedErr)
		}
		return paths, err
	}
	file, err := disk.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(file)
	// A table that is still being written lacks the magic number.
	if err == nil && strings.HasSuffix(path, ".sst") && bytes.HasSuffix(content, []byte(tableMagic)) {
		var rows []byte
		rows, err = decodeTable(content)
		content = append(rows, content...)
	}
	if slices.ContainsFunc(texts, func(text string) bool { return bytes.Contains(content, []byte(text)) }) {
		paths = []string{path}
	}
	return paths, err
}

const tableMagic = "\xf0\x9f\xaa\xb3\xf0\x9f\xaa\xb3"

// decodeTable returns all keys, values and bounds of range deletions.
func decodeTable(content []byte) (rows []byte, err error) {
	options := &pebble.Options{}
	options.EnsureDefaults()
	reader, err := sstable.NewMemReader(content, options.MakeReaderOptions())
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	iterator, err := reader.NewIter(sstable.NoTransforms, nil, nil, sstable.AssertNoBlobHandles)
	if err != nil {
		return nil, err
	}
	for row := iterator.First(); row != nil && err == nil; row = iterator.Next() {
		var value []byte
		value, _, err = row.Value(nil)
		rows = append(append(rows, row.K.UserKey...), value...)
	}
	if err = errors.Join(err, iterator.Close()); err != nil {
		return rows, err
	}
	deletions, err := reader.NewRawRangeDelIter(context.Background(), sstable.NoFragmentTransforms, sstable.NoReadEnv)
	if err != nil || deletions == nil {
		return rows, err
	}
	defer deletions.Close()
	span, err := deletions.First()
	for ; span != nil; span, err = deletions.Next() {
		rows = append(append(rows, span.Start...), span.End...)
	}
	return rows, err
}
