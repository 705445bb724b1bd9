package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/storage/disk/disktest"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

const metadataDirectory = simcluster.DataDirectory + "/metadata/"

var (
	markerFilePattern = regexp.MustCompile(`^marker\.`)
	errMetadataRead   = fmt.Errorf("%w: %w", disktest.ErrInjected, syscall.EIO)
)

// listMetadataFiles returns the sorted paths of the database's files whose name matches pattern.
func listMetadataFiles(fileSystem vfs.FS, pattern *regexp.Regexp) (paths []string) {
	names, _ := fileSystem.List(metadataDirectory) // A wiped machine has none.
	slices.Sort(names)
	for _, name := range names {
		if pattern.MatchString(name) {
			paths = append(paths, metadataDirectory+name)
		}
	}
	return paths
}

// replaceMarkerFiles deletes Pebble's marker files, or restores those of an earlier start. That must cost no row,
// so it may happen on every machine.
func (f *fault) replaceMarkerFiles() {
	hosts, oldPaths := choose(f.random, []*host{f.target}, f.listHosts()), map[*host][]string{}
	if f.random.IntN(2) == 0 {
		for _, h := range hosts {
			oldPaths[h] = listMetadataFiles(h.GetDisks().Metadata, markerFilePattern)
			// Each start writes a new manifest.
			h.Kill()
		}
		f.wait()
	}
	for _, h := range hosts {
		f.drawCrash()(h)
		h.EditDisks(func(disks simcluster.Disks) {
			paths := listMetadataFiles(disks.Metadata, markerFilePattern)
			// After a wipe or a rollback, the earlier markers may belong to another database.
			if len(paths) == 0 || h.hadMetadataDamage.Load() {
				oldPaths[h] = nil
			}
			f.cluster.Logf("replace %v of %s with %v", paths, h, oldPaths[h])
			for _, filePath := range paths {
				assert.NoError(f.t, disks.Metadata.Remove(filePath))
			}
			for _, filePath := range oldPaths[h] {
				file, err := disks.Metadata.Create(filePath, vfs.WriteCategoryUnspecified)
				assert.NoError(f.t, errors.Join(err, file.Close()))
			}
		})
	}
}

// failMetadataSector crashes the target and makes one of its metadata files unreadable, also in a renamed directory.
func (f *fault) failMetadataSector() {
	// A restart turns the write-ahead log into a table.
	f.target.Kill()
	if !async.Sleep(f.run.ctx, 2*restartInterval) || !f.beginDamage() {
		return
	}
	h := f.target
	f.drawCrash()(h)
	paths := listMetadataFiles(h.GetDisks().Metadata, regexp.MustCompile(choose(f.random, `\.sst$`, `\.log$|^MANIFEST`)))
	if len(paths) == 0 {
		return
	}
	badPath := choose(f.random, paths...)
	content := h.readMetadataFile(badPath)
	if len(content) == 0 {
		return
	}
	f.cluster.Logf("reads of %s of %s fail", badPath, h)
	if strings.HasSuffix(badPath, ".sst") {
		h.recordDamagedTable(badPath, content)
	}
	h.hasOldIndex.Store(true)
	// The first manifest of each new database has the same name and content, but lies on other sectors.
	var rewrittenPaths sync.Map
	h.addInjector(func(volume simcluster.Volume, operation disktest.Operation, filePath string) error {
		if volume != simcluster.VolumeMetadata || path.Base(filePath) != path.Base(badPath) {
			return nil
		}
		if operation == disktest.OpWrite {
			rewrittenPaths.Store(filePath, true)
		}
		if _, isRewritten := rewrittenPaths.Load(filePath); operation == disktest.OpRead && !isRewritten && bytes.Equal(h.readMetadataFile(filePath), content) {
			return errMetadataRead
		}
		return nil
	})
}

// startWithoutMetadataDevice fails every read of the metadata during starts. That must cost no row,
// so it may happen on every machine.
func (f *fault) startWithoutMetadataDevice() {
	for _, h := range choose(f.random, []*host{f.target}, f.listHosts()) {
		f.drawCrash()(h)
		defer increment(&h.metadataOutageCount)()
		defer h.addInjector(func(volume simcluster.Volume, operation disktest.Operation, _ string) error {
			if volume == simcluster.VolumeMetadata && operation == disktest.OpRead {
				return errMetadataRead
			}
			return nil
		})()
	}
	f.wait()
}
