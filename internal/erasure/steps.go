package erasure

import (
	"fmt"

	"github.com/klauspost/reedsolomon"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/base/buffer"
)

// stepBytes of all sources take a fraction of a millisecond to encode or decode, and their outputs stay in the cache.
const stepBytes = 128 << 10

// runInSteps calls run for consecutive ranges that cover size bytes, and yields the core between them if shouldYield is set.
func runInSteps(size int, shouldYield bool, run func(start, end int) error) error {
	for start := 0; start < size; start += stepBytes {
		if shouldYield && start > 0 {
			async.YieldCore()
		}
		if err := run(start, min(start+stepBytes, size)); err != nil {
			return err
		}
	}
	return nil
}

// computeSlots returns size bytes of each of targets, which the caller releases. isSource and sources are indexed by
// slot, and a source counts as padded with zeros. It passes over the memory of each source and output once.
func computeSlots(reedSolomon reedsolomon.Extensions, isSource []bool, sources []*buffer.Buffer, targets []int, size int, shouldYield bool) (results []*buffer.Buffer, err error) {
	for range targets {
		results = append(results, buffer.Get(size))
	}
	inputs, outputs := make([][]byte, len(sources)), make([][]byte, len(sources))
	if err := runInSteps(size, shouldYield, func(start, stepEnd int) (err error) {
		for start < stepEnd && err == nil {
			// The inputs of one call have equal sizes, so it ends with the shortest source.
			end := stepEnd
			for _, source := range sources {
				if source != nil && source.Len() > start {
					end = min(end, source.Len())
				}
			}
			for slot, source := range sources {
				if inputs[slot] = nil; source != nil && source.Len() > start {
					inputs[slot] = source.Bytes()[start:end]
				}
			}
			for index, target := range targets {
				outputs[target] = results[index].Bytes()[start:end]
				clear(outputs[target])
			}
			start, err = end, reedSolomon.DecodeIdx(outputs, isSource, inputs)
		}
		return err
	}); err != nil {
		buffer.ReleaseAll(results)
		return nil, fmt.Errorf("compute slots %v: %w", targets, err)
	}
	return results, nil
}
