package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

func describeCoding(s *adminapi.CodingSummary) string {
	parts := []string{cmp.Or(s.Code, "no code fits this cluster")}
	if s.LogicalBytes > 0 {
		parts = append(parts, fmt.Sprintf("%s coded in %s (%.2f per byte)", formatBytes(s.LogicalBytes), formatBytes(s.StoredBytes), float64(s.StoredBytes)/float64(s.LogicalBytes)))
	}
	if s.SpareHolderCount != nil {
		parts = append(parts, english.Plural(max(*s.SpareHolderCount, 0), "spare holder", ""))
	}
	if s.QueuedObjectCount > 0 {
		parts = append(parts, fmt.Sprintf("%s queued in %s", formatBytes(s.QueuedBytes), english.Plural(int(s.QueuedObjectCount), "object", "")))
	}
	return strings.Join(parts, "; ")
}

// printStripes lists the coded ones of chunks, with the node of each one's own fragment and every fragment that is not good.
func printStripes(t *terminal, chunks []adminapi.ChunkLocation) {
	chunks = slices.DeleteFunc(slices.Clone(chunks), func(chunk adminapi.ChunkLocation) bool { return chunk.Stripe == nil })
	if len(chunks) == 0 {
		return
	}
	t.printLine("")
	printTable(t.stdout, "OFFSET\tCODE\tHOLDER\tREADABLE\tGOOD FRAGMENTS\tOTHERS", chunks, func(chunk adminapi.ChunkLocation) []any {
		var holder string
		var defects []string
		for _, fragment := range chunk.Stripe.Fragments {
			if fragment.Slot == chunk.Stripe.Slot {
				holder = fragment.Node
			}
			if fragment.State != adminapi.CopyGood {
				defects = append(defects, fmt.Sprintf("%s %s", fragment.Node, fragment.State))
			}
		}
		count := len(chunk.Stripe.Fragments)
		return []any{chunk.Offset, chunk.Stripe.Code, holder, chunk.Stripe.IsReadable, fmt.Sprintf("%d of %d", count-len(defects), count), cmp.Or(strings.Join(defects, ", "), "-")}
	})
}
