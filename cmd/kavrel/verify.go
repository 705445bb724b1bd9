package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	verifyStepTimeout = 3 * time.Minute
	maxListedRowCount = 20
)

type verifyCommand struct {
	adminFlags
	Node      string `help:"Verify only the copies on this node."`
	Bucket    string `help:"Verify only the copies of this bucket, and no metadata."`
	StateFile string `placeholder:"FILE" help:"Save the progress here every few seconds, and resume from it if it exists. It is deleted once every replica has been read."`
}

func (*verifyCommand) Help() string {
	return formatHelp("Reads every copy from its disk, on all nodes concurrently, and compares it with the committed hash. "+
		"Also reads every metadata file, and compares the state of each group between its voters. "+
		"Exits with status 0 only if nothing is missing, bad or unreachable. Damage is queued for repair.",
		"kavrel verify", "kavrel verify --node node3 --state-file verify.json")
}

func (c *verifyCommand) Run(ctx context.Context, t *terminal) error {
	v, err := c.loadState()
	if v == nil && err == nil {
		v, err = callAdmin(ctx, &c.adminFlags, adminapi.StartVerify, adminapi.VerifyRequest{Node: c.Node, Bucket: c.Bucket})
	}
	if err != nil {
		return err
	}
	for len(v.Pending) > 0 {
		t.printProgress("Verified %s of about %s copies (%s); %s", formatCount(v.CopyCount),
			formatCount(v.ExpectedCopyCount), formatBytes(v.ByteCount), describeBadCopies(v))
		if v, err = callWithTimeout(ctx, &c.adminFlags, verifyStepTimeout, adminapi.ContinueVerify, *v); err != nil {
			return fmt.Errorf("%w; with --state-file, the same command resumes where it stopped", err)
		}
		if err := c.saveState(v); err != nil {
			return err
		}
	}
	if err := t.printResult(v, func() { printVerification(t, v) }); err != nil || v.IsClean() {
		return err
	}
	return fmt.Errorf("%d copies are missing, %d are corrupt, %d are unreadable, %d metadata files or states are bad, and %d replicas could not be read; run `kavrel wait-healed` and then verify again",
		v.MissingCount, v.CorruptCount, v.UnreadableCount, len(v.BadMetadata), len(v.Failed))
}

// loadState returns nil if there is nothing to resume. The replicas that failed get another attempt.
func (c *verifyCommand) loadState() (*adminapi.Verification, error) {
	if c.StateFile == "" {
		return nil, nil
	}
	v := &adminapi.Verification{}
	err := readJSONFile(c.StateFile, v)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case len(v.Pending)+len(v.Failed) == 0:
		return nil, fmt.Errorf("%s is not the state of an unfinished verification; choose another --state-file", c.StateFile)
	case v.Node != c.Node || v.Bucket != c.Bucket:
		return nil, fmt.Errorf("%s was started with --node %q --bucket %q; repeat them, or delete the file", c.StateFile, v.Node, v.Bucket)
	}
	v.Pending, v.Failed = append(v.Pending, v.Failed...), []adminapi.VerifyCursor{}
	return v, nil
}

func (c *verifyCommand) saveState(v *adminapi.Verification) error {
	if c.StateFile == "" {
		return nil
	}
	if len(v.Pending)+len(v.Failed) > 0 {
		return writeJSONFile(c.StateFile, v)
	}
	if err := os.Remove(c.StateFile); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func describeBadCopies(v *adminapi.Verification) string {
	return fmt.Sprintf("%s missing, %s corrupt, %s unreadable", formatCount(v.MissingCount), formatCount(v.CorruptCount), formatCount(v.UnreadableCount))
}

func printVerification(t *terminal, v *adminapi.Verification) {
	t.printLine("Verified %s copies (%s): %s.", formatCount(v.CopyCount), formatBytes(v.ByteCount), describeBadCopies(v))
	if v.HasMetadata {
		t.printLine("Read %s of metadata and compared its replicas: %d bad.", formatBytes(v.MetadataByteCount), len(v.BadMetadata))
	} else if v.Bucket == "" {
		t.printLine("Metadata was not verified, because the cluster's upgrade is not finished.")
	}
	if len(v.BadMetadata) > 0 {
		t.printLine("")
		printTable(t.stdout, "NODE\tGROUP\tMETADATA DAMAGE", v.BadMetadata[:min(len(v.BadMetadata), maxListedRowCount)], func(bad adminapi.BadMetadata) []any {
			return []any{bad.Node, cmp.Or(bad.Group, "-"), bad.Damage}
		})
	}
	if len(v.BadCopies) > 0 {
		t.printLine("")
		printTable(t.stdout, "STATE\tNODE\tSHARD\tBUCKET\tKEY", v.BadCopies[:min(len(v.BadCopies), maxListedRowCount)], func(bad adminapi.BadCopy) []any {
			return []any{bad.State, bad.Node, bad.Shard, bad.Bucket, bad.Key}
		})
	}
	if len(v.Failed) > 0 {
		t.printLine("")
		printTable(t.stdout, "UNREAD NODE\tSHARD\tERROR", v.Failed[:min(len(v.Failed), maxListedRowCount)], func(cursor adminapi.VerifyCursor) []any {
			if cursor.Kind == adminapi.VerifyFiles {
				return []any{cursor.Node, "-", cursor.Error}
			}
			return []any{cursor.Node, cluster.GroupID(cursor.Shard).String(), cursor.Error}
		})
	}
	if max(len(v.BadCopies), len(v.BadMetadata), len(v.Failed)) > maxListedRowCount {
		t.printLine("... and more, which --json lists")
	}
}

func readJSONFile(path string, document any) error {
	content, err := readTextFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, document); err != nil {
		return fmt.Errorf("decode %s: %w", path, err)
	}
	return nil
}

func writeJSONFile(path string, document any) error {
	return writeFileAtomically(path, func(file io.Writer) error { return json.NewEncoder(file).Encode(document) })
}

// writeFileAtomically atomically replaces path with a synced file that only its owner can read.
func writeFileAtomically(path string, writeContent func(io.Writer) error) error {
	if info, err := os.Lstat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("write %s: it exists and is not a regular file", path)
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.tmp")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	if err = errors.Join(writeContent(file), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(fmt.Errorf("write %s: %w", path, err), os.Remove(file.Name()))
	}
	return nil
}
