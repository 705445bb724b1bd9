package backup

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// foldName returns a text that is equal for names which differ only in case or Unicode normal form.
// Case folding alone keeps apart some letters that have one upper case, by which Windows compares.
func foldName(name string) string {
	return norm.NFD.String(cases.Fold().String(strings.ToUpper(norm.NFD.String(name))))
}

// foldedNameIndex finds the files and directories that a remote merges if it ignores case or Unicode normal forms.
// Such names are far apart in a listing, and one directory can exceed memory, so the index is a temporary database.
type foldedNameIndex struct {
	directory string
	// database maps a parent's path and a folded name to the first name that had it.
	database *pebble.DB
	// previousKey has been added. Keys arrive in ascending order, so each directory is added once.
	previousKey string
}

// quietLogger omits Pebble's informational messages.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

// newFoldedNameIndex creates the index in a new subdirectory of parentDirectory, which close removes.
func newFoldedNameIndex(parentDirectory string) (*foldedNameIndex, error) {
	directory, err := os.MkdirTemp(parentDirectory, "kavrel-names.*.tmp")
	if err != nil {
		return nil, fmt.Errorf("create the index of names: %w", err)
	}
	database, err := pebble.Open(directory, &pebble.Options{DisableWAL: true, Logger: quietLogger{pebble.DefaultLogger}})
	if err != nil {
		return nil, errors.Join(fmt.Errorf("create the index of names in %s: %w", directory, err), os.RemoveAll(directory))
	}
	return &foldedNameIndex{directory: directory, database: database}, nil
}

func (x *foldedNameIndex) close() error {
	return errors.Join(x.database.Close(), os.RemoveAll(x.directory))
}

// addKey returns an earlier path that could merge with key or with a directory that key is the first to use, or "".
func (x *foldedNameIndex) addKey(key string) (otherPath string, err error) {
	previousKey := x.previousKey
	x.previousKey = key
	offset := 0
	for segment := range strings.SplitAfterSeq(key, "/") {
		parent := key[:offset]
		offset += len(segment)
		name, isDirectory := strings.CutSuffix(segment, "/")
		if isDirectory && strings.HasPrefix(previousKey, key[:offset]) {
			continue
		}
		firstName, err := x.addName(parent, name)
		if err != nil {
			return "", fmt.Errorf("add key %q to the index of names in %s: %w", key, x.directory, err)
		}
		if firstName != name {
			otherPath = parent + firstName
		}
	}
	return otherPath, nil
}

// addName returns the first name in parent that folds as name does.
func (x *foldedNameIndex) addName(parent, name string) (firstName string, err error) {
	indexKey := []byte(parent + foldName(name))
	value, closer, err := x.database.Get(indexKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return name, x.database.Set(indexKey, []byte(name), pebble.NoSync)
	} else if err != nil {
		return "", err
	}
	firstName = string(value)
	return firstName, closer.Close()
}
