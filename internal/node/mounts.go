package node

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
	"github.com/kavrel/kavrel/internal/storage/disk"
	"github.com/kavrel/kavrel/internal/storage/freespace"
)

const (
	fstabPath = "/etc/fstab"
	// mountRecordName is the file in the data directory that maps each body directory to its last mount point.
	mountRecordName = "mounts.json"
	// defaultBodyDirectoryName is the directory in the data directory that a node without --body-dir uses.
	defaultBodyDirectoryName = "bodies"
	// inspectionTimeout lets a disk spin up.
	inspectionTimeout = 15 * time.Second
)

// expectedMounts tells an unmounted disk from a replaced one, although both leave an empty directory.
type expectedMounts struct {
	fstab      []string
	recorded   map[string]string
	recordPath string
	// dataDirectory describes the directory of recordPath at the start. It is nil if that was absent.
	dataDirectory fs.FileInfo
}

// checkMounts refuses a data directory that would be on the wrong file system, and records the mount points of
// the body directories. A body directory whose disk is not mounted is left to mountGuard.
func checkMounts(config Config, fstabPath string) (*expectedMounts, error) {
	mounts := &expectedMounts{
		fstab: readFstab(fstabPath), recorded: map[string]string{}, recordPath: filepath.Join(config.DataDirectory, mountRecordName),
	}
	mounts.dataDirectory, _ = os.Stat(config.DataDirectory)
	if err := mounts.checkDirectory(config.DataDirectory); err != nil || len(config.BodyDirectories) == 0 {
		return mounts, err
	}
	// The record only adds a check, so a damaged one is written again.
	storedContent, _ := os.ReadFile(mounts.recordPath)
	_ = json.Unmarshal(storedContent, &mounts.recorded)
	current, isDefaultListed := map[string]string{}, false
	// An inspection that hangs keeps its copy.
	previous := *mounts
	for index, found := range inspectWithTimeout(config.BodyDirectories, func(directory string) inspection {
		return previous.inspectDirectory(directory, config.DataDirectory)
	}) {
		if found.err != nil {
			return nil, found.err
		}
		directory := config.BodyDirectories[index]
		current[directory], isDefaultListed = cmp.Or(found.mountPoint, mounts.recorded[directory]), isDefaultListed || found.isDefault
	}
	if !isDefaultListed {
		if err := checkDefaultBodyDirectory(config); err != nil {
			return nil, err
		}
	}
	mounts.recorded = current
	content, err := json.Marshal(current)
	// An unchanged record is not written, because the volume may be full.
	if err == nil && !bytes.Equal(content, storedContent) {
		err = errors.Join(disk.OS{}.MakeDirectory(config.DataDirectory), writeWithBallast(config, mounts.recordPath, content))
	}
	if err != nil {
		return nil, fmt.Errorf("record the mount points: %w", err)
	}
	return mounts, nil
}

// writeWithBallast writes a file in the data directory even if its volume is full.
func writeWithBallast(config Config, path string, content []byte) error {
	guard := freespace.NewGuard(freespace.Config{FileSystem: vfs.Default, DataDirectory: config.DataDirectory})
	file, err := guard.Create(path, freespace.CategoryMountRecord)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	return errors.Join(err, file.Close())
}

// inspection describes a body directory. It is zero if the disk is not mounted or does not answer.
type inspection struct {
	mountPoint string
	isDefault  bool
	err        error
}

// inspectWithTimeout leaves a disk that hangs to the chunk store, which starts without it.
func inspectWithTimeout(directories []string, inspect func(string) inspection) []inspection {
	return async.Map(directories, func(directory string) (found inspection) {
		results := make(chan inspection, 1)
		go func() { results <- inspect(directory) }()
		select {
		case found = <-results:
		case <-time.After(inspectionTimeout):
		}
		return found
	})
}

func (m *expectedMounts) inspectDirectory(directory, dataDirectory string) inspection {
	if m.checkDirectory(directory) != nil {
		return inspection{}
	}
	found := inspection{mountPoint: findMountPoint(directory), isDefault: isSameFile(directory, filepath.Join(dataDirectory, defaultBodyDirectoryName))}
	_, err := os.Stat(directory)
	if errors.Is(err, fs.ErrNotExist) && found.mountPoint == "/" && getTopDirectory(directory) != getTopDirectory(dataDirectory) {
		found.err = fmt.Errorf("--body-dir %s does not exist and would be on the root file system; mount its disk, or create the directory if that is intended", directory)
	}
	return found
}

// isSameFile is false if either path is absent or unreadable.
func isSameFile(firstPath, secondPath string) bool {
	first, _ := os.Stat(firstPath)
	second, _ := os.Stat(secondPath)
	return os.SameFile(first, second)
}

// checkDefaultBodyDirectory refuses a first --body-dir that would replace the default directory while that has bodies.
func checkDefaultBodyDirectory(config Config) error {
	defaultDirectory := filepath.Join(config.DataDirectory, defaultBodyDirectoryName)
	// An absent or unreadable directory has no usable body.
	if names, _ := (disk.OS{}).List(defaultDirectory); !slices.ContainsFunc(names, chunkstore.IsSegmentName) {
		return nil
	}
	return fmt.Errorf("%[1]s has bodies, but --body-dir does not list it; add --body-dir %[1]s, or rename the directory to run without those bodies", defaultDirectory)
}

func (m *expectedMounts) checkDirectory(directory string) error {
	if path := filepath.Dir(m.recordPath); m.dataDirectory != nil && strings.HasPrefix(filepath.Clean(directory)+"/", path+"/") {
		if current, _ := os.Stat(path); !os.SameFile(current, m.dataDirectory) {
			return fmt.Errorf("--data-dir %s is no longer the directory with which the node started, so its volume is %w", path, disk.ErrNotMounted)
		}
	}
	for _, mountPoint := range m.fstab {
		if strings.HasPrefix(directory+"/", mountPoint+"/") && isUnmounted(mountPoint) {
			return fmt.Errorf("%s is on %s, which %s lists but which is %w; mount it", directory, mountPoint, fstabPath, disk.ErrNotMounted)
		}
	}
	if mountPoint := m.recorded[directory]; mountPoint != "" && isUnmounted(mountPoint) {
		return fmt.Errorf("%s was on %s, which is %w; mount a disk there, or delete %s and restart if the change is intended",
			directory, mountPoint, disk.ErrNotMounted, m.recordPath)
	}
	return nil
}

// readFstab returns the mount points in the file at path, if there is one. It omits bind mounts, which may
// have the device of their parent.
func readFstab(path string) (mountPoints []string) {
	content, _ := os.ReadFile(path)
	for line := range strings.Lines(string(content)) {
		fields := strings.Fields(line)
		if len(fields) < 4 || strings.HasPrefix(fields[0], "#") || !filepath.IsAbs(fields[1]) {
			continue
		}
		if options := strings.Split(fields[3], ","); !slices.Contains(options, "bind") && !slices.Contains(options, "rbind") {
			mountPoints = append(mountPoints, filepath.Clean(strings.ReplaceAll(fields[1], `\040`, " ")))
		}
	}
	return mountPoints
}

// isUnmounted reports whether mountPoint is absent or on the device of its parent. A failed disk that returns
// errors is mounted: the chunk store takes it out of service.
func isUnmounted(mountPoint string) bool {
	var own, parent syscall.Stat_t
	if err := syscall.Stat(mountPoint, &own); err != nil {
		return errors.Is(err, fs.ErrNotExist)
	}
	// The kernel resolves ".." after any symbolic link. Only the root is its own parent.
	return syscall.Stat(mountPoint+"/..", &parent) == nil && own.Dev == parent.Dev && own.Ino != parent.Ino
}

// findMountPoint returns the mount point of the file system that holds path, or would hold it.
func findMountPoint(path string) string {
	for path != filepath.Dir(path) && isUnmounted(path) {
		if resolved, err := filepath.EvalSymlinks(path); err == nil {
			path = resolved
		}
		path = filepath.Dir(path)
	}
	return path
}

func getTopDirectory(path string) string {
	top, _, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	return top
}

// mountGuard keeps a directory whose disk is not mounted out of service, and creates nothing in its mount point.
type mountGuard struct {
	disk.FileSystem
	mounts *expectedMounts
}

// MakeDirectory implements disk.FileSystem. The chunk store calls it before it labels a disk.
func (g mountGuard) MakeDirectory(directory string) error {
	if err := g.mounts.checkDirectory(directory); err != nil {
		return err
	}
	return g.FileSystem.MakeDirectory(directory)
}

// GetUsage implements disk.FileSystem. The chunk store calls it first whenever it attaches or checks a disk.
func (g mountGuard) GetUsage(directory string) (disk.Usage, error) {
	if err := g.mounts.checkDirectory(directory); err != nil {
		return disk.Usage{}, err
	}
	return g.FileSystem.GetUsage(directory)
}

// OpenDirectory implements disk.FileSystem. The disk may have been unmounted since the last check.
func (g mountGuard) OpenDirectory(directory string) (disk.Directory, error) {
	opened, err := g.FileSystem.OpenDirectory(directory)
	if mountErr := g.mounts.checkDirectory(directory); mountErr != nil {
		if err == nil {
			_ = opened.Close() // A directory has nothing to flush.
		}
		return nil, mountErr
	}
	if err == nil && isSameFile(directory, filepath.Dir(g.mounts.recordPath)) {
		return lockedDirectory{opened}, nil
	}
	return opened, err
}
