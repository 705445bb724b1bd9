package cryptfs

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// temporaryName is the output of a rewrite until it replaces its input.
	temporaryName      = "rewrite.tmp"
	rewriteBufferBytes = 1 << 20
	manifestPrefix     = "MANIFEST-"
	logSuffix          = ".log"
)

// Config describes the files to encrypt.
type Config struct {
	FileSystem vfs.FS
	// Keys has the current key first, and then those that files may still have.
	Keys []Key
	// Directories include their subdirectories, and may be absent.
	Directories []string
	// PlainNames are the files that are accessed without the FileSystem of this package.
	PlainNames []string
	// RewriteCategory is that of the files which EncryptDirectories writes.
	RewriteCategory vfs.DiskWriteCategory
	Logger          *slog.Logger
}

// directoryState is the result of reading the headers in one directory.
type directoryState struct {
	path string
	// isEncrypted is set by a marker or a header.
	isEncrypted, isComplete bool
	outdatedFiles           []outdatedFile
	// listError is set if the directory's files are unknown.
	listError error
}

// outdatedFile is not known to have the current key.
type outdatedFile struct {
	path       string
	mayBePlain bool
}

// CheckKeys returns ErrWrongKey if a file needs a key that config lacks, and otherwise the directories that have
// ciphertext. It writes nothing. Without keys, it reads no file but the manifests.
func CheckKeys(config Config) (encryptedDirectories []string, err error) {
	states, err := config.scanDirectories(config.Directories)
	for _, state := range states {
		if state.isEncrypted {
			encryptedDirectories = append(encryptedDirectories, state.path)
		}
	}
	if err == nil && len(config.Keys) == 0 && len(encryptedDirectories) > 0 {
		err = fmt.Errorf("%w: %s is encrypted", ErrWrongKey, encryptedDirectories[0])
	}
	return encryptedDirectories, err
}

func (c Config) scanDirectories(directories []string) (states []directoryState, err error) {
	for _, directory := range directories {
		state, subdirectories, err := c.scanDirectory(directory)
		if err != nil {
			return nil, err
		} else if errors.Is(state.listError, fs.ErrNotExist) {
			continue
		}
		nested, err := c.scanDirectories(subdirectories)
		if err != nil {
			return nil, err
		}
		states = append(append(states, state), nested...)
	}
	return states, nil
}

func (c Config) scanDirectory(directory string) (state directoryState, subdirectories []string, err error) {
	names, err := c.FileSystem.List(directory)
	state = directoryState{
		path: directory, listError: err, isEncrypted: slices.ContainsFunc(names, isMarkerName),
		isComplete: slices.Contains(names, completeMarkerName) && !slices.Contains(names, partialMarkerName),
	}
	for _, name := range names {
		if name == temporaryName || slices.Contains(c.PlainNames, name) || len(c.Keys) == 0 && !strings.HasPrefix(name, manifestPrefix) {
			continue
		}
		path := c.FileSystem.PathJoin(directory, name)
		if info, err := c.FileSystem.Stat(path); err == nil && info.IsDir() {
			subdirectories = append(subdirectories, path)
			continue
		} else if err == nil && info.Size() == 0 {
			continue
		}
		switch h, err := readFileHeader(c.FileSystem, path, c.Keys); {
		case err == nil:
			if _, err := findKey(c.Keys, h.keyID); err != nil {
				return state, nil, fmt.Errorf("%s: %w", path, err)
			}
			if state.isEncrypted = true; h.keyID != c.Keys[0].GetID() {
				state.outdatedFiles = append(state.outdatedFiles, outdatedFile{path: path})
			}
		case errors.Is(err, errNoHeader) && state.isComplete && strings.HasSuffix(name, logSuffix):
			// Open reports the damage. After a rewrite, Pebble would take this log for an unfinished write.
		default:
			state.outdatedFiles = append(state.outdatedFiles, outdatedFile{path: path, mayBePlain: true})
		}
	}
	return state, subdirectories, nil
}

// EncryptDirectories rewrites each file that is plain or has an earlier key, and returns the file system through which
// to use the directories. No file may be open. Each is replaced atomically, so the next call resumes after a crash.
// After ErrWrongKey nothing has changed.
//
// A file whose rewrite fails stays readable and is counted, so that neither a bad sector nor a full volume prevents a start.
// A directory that cannot be listed or changed counts as one file.
func EncryptDirectories(config Config) (_ *FileSystem, outdatedCount int, err error) {
	states, err := config.scanDirectories(config.Directories)
	if err != nil {
		return nil, 0, err
	}
	rewriter := NewReader(config.FileSystem, config.Keys)
	result := &FileSystem{FS: config.FileSystem, keys: config.Keys}
	for _, state := range states {
		remaining, err := rewriter.rewriteDirectory(config, state)
		if err != nil {
			config.Logger.Warn("could not encrypt a directory with the current key; the next start tries again", "directory", state.path, "error", err)
			remaining = []outdatedFile{{path: state.path, mayBePlain: true}}
		}
		outdatedCount += len(remaining)
		result.hasPlainFiles = result.hasPlainFiles || includesPlainFile(remaining)
	}
	return result, outdatedCount, nil
}

func includesPlainFile(files []outdatedFile) bool {
	return slices.ContainsFunc(files, func(file outdatedFile) bool { return file.mayBePlain })
}

// rewriteDirectory returns an error if any file of the directory may still be outdated after a power loss.
func (f *FileSystem) rewriteDirectory(config Config, state directoryState) (remaining []outdatedFile, err error) {
	if state.listError != nil {
		return nil, state.listError
	}
	if err := errors.Join(f.markDirectory(state.path), f.RemoveAll(f.PathJoin(state.path, temporaryName))); err != nil {
		return nil, err
	}
	remaining = f.rewriteFiles(config, state)
	if !state.isComplete && !includesPlainFile(remaining) {
		return remaining, f.markComplete(state.path)
	} else if len(state.outdatedFiles) > 0 {
		// The operator may now discard the earlier key.
		return remaining, f.syncDirectory(state.path)
	}
	return remaining, nil
}

func (f *FileSystem) rewriteFiles(config Config, state directoryState) (remaining []outdatedFile) {
	if len(state.outdatedFiles) > 0 {
		config.Logger.Info("encrypting files", "directory", state.path, "count", len(state.outdatedFiles), "key_id", f.keys[0].GetID().String())
	}
	for index, file := range state.outdatedFiles {
		err := f.rewriteFile(file.path, config.RewriteCategory)
		if err == nil {
			continue
		}
		config.Logger.Warn("could not encrypt a file with the current key; the next start tries again", "file", file.path, "error", err)
		if errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) {
			return append(remaining, state.outdatedFiles[index:]...)
		}
		remaining = append(remaining, file)
	}
	return remaining
}

func (f *FileSystem) rewriteFile(path string, category vfs.DiskWriteCategory) error {
	input, err := f.Open(path)
	if err != nil {
		return err
	}
	defer input.Close()
	temporaryPath := f.PathJoin(f.PathDir(path), temporaryName)
	output, err := f.Create(temporaryPath, category)
	if err != nil {
		return err
	}
	// The struct hides WriteTo, which would bypass the buffer.
	_, err = io.CopyBuffer(output, struct{ io.Reader }{input}, make([]byte, rewriteBufferBytes))
	if err = errors.Join(err, output.Sync(), output.Close()); err != nil {
		return errors.Join(err, f.Remove(temporaryPath))
	}
	return f.Rename(temporaryPath, path)
}
