package node

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/storage/metastore"
)

// The origin file in the metadata directory names its own birth time, which no copy of it has. It is replaced regularly,
// because a restore may write into the existing file, or skip one that has not changed.
// A second line names the birth time of the directory, which differs in a copy by hard links. Release 0.4.0 ignores it.
const (
	originFileName        = "origin"
	originFormat          = "kavrel-origin-1 %d\n"
	originDirectoryFormat = "directory %d\n"
	originRenewalPeriod   = time.Minute
	maxOriginFileBytes    = 128
)

// originFile is the origin file of one metadata directory.
type originFile struct {
	fileSystem    vfs.FS
	directory     string
	readBirthTime func(path string) (time.Time, error)
}

// getOriginFile bypasses n.Space, which would spend ballast on each renewal, and end the process without any.
func (n *Node) getOriginFile(directoryName string) originFile {
	return originFile{n.Space.Unwrap(), n.getDataPath(directoryName), n.environment.ReadBirthTime}
}

func (o originFile) getPath() string { return o.fileSystem.PathJoin(o.directory, originFileName) }

// isCopy is false without evidence, as for an absent or unreadable file.
func (o originFile) isCopy() bool {
	isEqual, isKnown := o.compareBirthTime()
	return isKnown && !isEqual
}

// isOriginal is false without evidence too.
func (o originFile) isOriginal() bool {
	isEqual, isKnown := o.compareBirthTime()
	return isKnown && isEqual
}

func (o originFile) compareBirthTime() (isEqual, isKnown bool) {
	file, err := o.fileSystem.Open(o.getPath())
	if err != nil {
		return false, false
	}
	defer file.Close()
	lines := bufio.NewReader(io.LimitReader(file, maxOriginFileBytes))
	compareLine := func(format, path string) (isEqual, isKnown bool) {
		var recordedUnixNano int64
		_, scanErr := fmt.Fscanf(lines, format, &recordedUnixNano)
		birthTime, err := o.readBirthTime(path)
		return birthTime.UnixNano() == recordedUnixNano, scanErr == nil && err == nil
	}
	isEqual, isKnown = compareLine(originFormat, o.getPath())
	isSameDirectory, isDirectoryKnown := compareLine(originDirectoryFormat, o.directory)
	return isEqual && (isSameDirectory || !isDirectoryKnown), isKnown
}

// renew leaves no file that isCopy accepts, because each later start would take that for a new copy.
func (o originFile) renew() error {
	err := o.replace()
	if o.isCopy() {
		return errors.Join(err, o.fileSystem.Remove(o.getPath()), metastore.SyncDirectory(o.fileSystem, o.directory))
	}
	return err
}

// replace is atomic, so a crash leaves a file that matches. Without birth times, the new one is empty.
func (o originFile) replace() error {
	temporaryPath := o.getPath() + ".new"
	file, err := o.fileSystem.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	birthTime, err := o.readBirthTime(temporaryPath)
	if err == nil {
		_, err = fmt.Fprintf(file, originFormat, birthTime.UnixNano())
		if directoryTime, directoryErr := o.readBirthTime(o.directory); err == nil && directoryErr == nil {
			_, err = fmt.Fprintf(file, originDirectoryFormat, directoryTime.UnixNano())
		}
	} else if errors.Is(err, errors.ErrUnsupported) {
		err = nil
	}
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return errors.Join(o.fileSystem.Rename(temporaryPath, o.getPath()), metastore.SyncDirectory(o.fileSystem, o.directory))
}

// passVerdict gives successor, in the directory that will replace that of o, the same results. After an error it gives no evidence.
func (o originFile) passVerdict(successor originFile) error {
	if o.isOriginal() {
		return successor.replace()
	}
	return o.fileSystem.Link(o.getPath(), successor.getPath())
}

// isMetadataCopied reports whether the metadata directory was copied since the node last ran.
func (n *Node) isMetadataCopied() bool {
	isCopy := n.getOriginFile(metadataDirectoryName).isCopy()
	if isCopy {
		n.config.Logger.Warn("the data directory is a copy; beside voters that are not, its replicas will not vote until they have caught up")
	}
	return isCopy
}

// startOriginRenewals follows multiraft.Open, which has recorded the result of isMetadataCopied.
func (n *Node) startOriginRenewals() {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	n.deferClose(func() {
		cancel()
		<-ended
	})
	mapChanged := n.renewOriginFile()
	go func() {
		defer close(ended)
		for ; ; mapChanged = n.renewOriginFile() {
			select {
			case <-ctx.Done():
				return
			case <-mapChanged:
			case <-time.After(originRenewalPeriod):
			}
		}
	}()
}

// renewOriginFile only logs a failure, because the node can run without the file. Below cluster.Version4 it writes
// none, and returns the channel of the map's next change.
func (n *Node) renewOriginFile() <-chan struct{} {
	if clusterMap, changed := n.Control.WatchMap(); clusterMap == nil || clusterMap.ClusterVersion < cluster.Version4 {
		return changed
	}
	if err := n.getOriginFile(metadataDirectoryName).renew(); err != nil {
		n.config.Logger.Warn("could not replace the file that detects a copy of the data directory", "error", err)
	}
	return nil
}
