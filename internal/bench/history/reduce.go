package history

import (
	"cmp"
	"maps"
	"slices"

	"github.com/anishathalye/porcupine"
)

// reduceReads returns operations of one key that are linearizable if and only if the given ones are.
// Porcupine would otherwise try every subset of the concurrent reads.
func reduceReads(operations []porcupine.Operation) (reduced []porcupine.Operation) {
	readsByETag, writeCounts := map[string][]porcupine.Operation{}, map[string]int{}
	for _, operation := range operations {
		if input := operation.Input.(*Operation); input.isMutation() {
			reduced = append(reduced, operation)
			writeCounts[input.ETag]++
		} else {
			readsByETag[input.ETag] = append(readsByETag[input.ETag], operation)
		}
	}
	for _, etag := range slices.Sorted(maps.Keys(readsByETag)) {
		reads := removeEnclosingReads(readsByETag[etag])
		if etag == "" {
			numberReads(reads)
		} else if writeCounts[etag] == 1 {
			reads = selectOutermostReads(reads)
		}
		reduced = append(reduced, reads...)
	}
	return reduced
}

// removeEnclosingReads drops each read of one value whose interval contains another, since it can take effect
// together with that one. The result is sorted by both call and return.
func removeEnclosingReads(reads []porcupine.Operation) (remaining []porcupine.Operation) {
	slices.SortFunc(reads, func(first, second porcupine.Operation) int {
		return cmp.Or(cmp.Compare(first.Return, second.Return), cmp.Compare(second.Call, first.Call))
	})
	for _, read := range reads {
		if len(remaining) == 0 || read.Call > remaining[len(remaining)-1].Call {
			remaining = append(remaining, read)
		}
	}
	return remaining
}

// numberReads makes the model accept the sorted reads of the absent key only in that order. That excludes no
// history: two such reads that take effect in the other order can exchange their linearization points.
func numberReads(reads []porcupine.Operation) {
	for index := range reads {
		reads[index].Output = index
	}
}

// selectOutermostReads reduces the sorted reads of a value that is written once. It is current for one contiguous
// period, which satisfies all reads if it begins before the earliest return and ends after the latest call.
func selectOutermostReads(reads []porcupine.Operation) []porcupine.Operation {
	first, last := reads[0], reads[len(reads)-1]
	if last.Call <= first.Return {
		first.Call = last.Call
		return []porcupine.Operation{first}
	}
	return []porcupine.Operation{first, last}
}
