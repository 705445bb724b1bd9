package simulation

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"regexp"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/node"
	"github.com/kavrel/kavrel/internal/storage/cryptfs"
	"github.com/kavrel/kavrel/test/simulation/simcluster"
)

// damagedTable is a metadata table after a fault. A salvaged database may reuse its path.
type damagedTable struct {
	path    string
	content []byte
}

// damageTable corrupts, zeroes or deletes a metadata table of a stopped node.
func (f *fault) damageTable() {
	// A restart turns the write-ahead log into a table.
	f.target.Kill()
	if async.Sleep(f.run.ctx, 2*restartInterval) {
		f.damageMetadataFile(regexp.MustCompile(`\.sst$`))
	}
}

func (h *host) recordDamagedTable(path string, content []byte) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.damagedTables = append(h.damagedTables, damagedTable{path, content})
}

// hasDamagedTable reports whether the node's database still includes a table that a fault has damaged.
func (h *host) hasDamagedTable() bool {
	h.mutex.Lock()
	tables := h.damagedTables
	h.mutex.Unlock()
	return slices.ContainsFunc(tables, func(table damagedTable) bool { return bytes.Equal(h.readMetadataFile(table.path), table.content) })
}

// readMetadataFile bypasses the injectors. It returns nil for an absent file.
func (h *host) readMetadataFile(path string) []byte { return readContent(h.GetDisks().Metadata, path) }

// readContent decrypts, so its result outlasts a change of the key.
func readContent(fileSystem vfs.FS, path string) []byte {
	file, err := cryptfs.NewReader(fileSystem, metadataKeys).Open(path)
	if err != nil {
		return nil
	}
	defer file.Close()
	content, _ := io.ReadAll(file) // A file in memory is readable.
	return content
}

// getInspectableNode returns nil while a check's read would fail, or could find damage that the node must find by itself.
func (h *host) getInspectableNode() *node.Node {
	if h.metadataOutageCount.Load() > 0 || h.hasDamagedTable() {
		return nil
	}
	return h.GetNode()
}

// waitForSalvages requires the nodes to find every damaged table without an operator.
func (r *run) waitForSalvages() error {
	ctx, cancel := context.WithTimeout(r.ctx, healTimeout)
	defer cancel()
	if !simcluster.WaitUntil(ctx, time.Second, func() bool { return !slices.ContainsFunc(r.listHosts(), (*host).hasDamagedTable) }) {
		return fmt.Errorf("a damaged metadata table is still in use after %s", healTimeout)
	}
	return nil
}
