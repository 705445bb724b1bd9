package load

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sync"

	"github.com/kavrel/kavrel/internal/bench/payload"
)

// DatasetConfig determines the name and the content of every version of every key.
type DatasetConfig struct {
	// Seed must differ between generators that share a bucket.
	Seed    uint64
	MinSize int64
	MaxSize int64
	// PrefixCount is the number of first path segments over which the keys are distributed.
	PrefixCount int
	// DeleteFraction is the share of versions after a key's first that are deletions.
	DeleteFraction float64

	sizeClasses []sizeClass
}

// keyState bounds the version that a read may return. Version 0 means that the key was never written.
type keyState struct {
	acknowledged uint32
	started      uint32
	// isLocked is set while a mutation is in flight. It stays set after an attempt with an unknown outcome,
	// because that attempt could take effect after any later version.
	isLocked bool
}

// dataset is the model against which answers are checked. Each key has at most one mutation in flight,
// so its versions take effect in order.
type dataset struct {
	DatasetConfig
	generator *payload.Generator
	// runTag is part of the names of the keys from reusedKeyCount on, which earlier runs must not have written.
	runTag         string
	reusedKeyCount int

	mutex sync.Mutex
	keys  []keyState
}

func (d *dataset) formatPrefix(prefixIndex int) string {
	return fmt.Sprintf("%x-%d/", d.Seed, prefixIndex)
}

// formatKey returns a name that sorts by keyIndex within its prefix.
func (d *dataset) formatKey(keyIndex int) string {
	runTag := ""
	if keyIndex >= d.reusedKeyCount {
		runTag = d.runTag
	}
	return fmt.Sprintf("%x-%d/%s%010d", d.Seed, keyIndex%d.PrefixCount, runTag, keyIndex)
}

func (d *dataset) hashVersion(keyIndex int, version uint32) uint64 {
	return payload.Mix(payload.Mix(d.Seed, uint64(keyIndex)), uint64(version))
}

func (d *dataset) isAbsent(keyIndex int, version uint32) bool {
	return version == 0 || version > 1 && float64(uint16(d.hashVersion(keyIndex, version))) < d.DeleteFraction*(1<<16)
}

func (d *dataset) getKeyCount() int {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return len(d.keys)
}

func (d *dataset) getState(keyIndex int) keyState {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.keys[keyIndex]
}

// beginMutation locks the next version of preferredKey. If that is negative or locked, it adds a new key.
func (d *dataset) beginMutation(preferredKey int) (keyIndex int, version uint32) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	keyIndex = preferredKey
	if keyIndex < 0 || d.keys[keyIndex].isLocked {
		keyIndex, d.keys = len(d.keys), append(d.keys, keyState{})
	}
	state := &d.keys[keyIndex]
	state.started++
	state.isLocked = true
	return keyIndex, state.started
}

func (d *dataset) endMutation(keyIndex int, isAcknowledged, hadUnknownOutcome bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	state := &d.keys[keyIndex]
	if isAcknowledged {
		state.acknowledged = state.started
	}
	state.isLocked = hadUnknownOutcome || !isAcknowledged
}

// checkObservation returns an error wrapping payload.ErrMismatch unless some version from oldestVersion to the newest
// started one satisfies isMatch. oldestVersion is the key's acknowledged version from before the request.
func (d *dataset) checkObservation(keyIndex int, oldestVersion uint32, isMatch func(version uint32) bool, describe func() string) error {
	newestVersion := d.getState(keyIndex).started
	for version := oldestVersion; version <= newestVersion; version++ {
		if isMatch(version) {
			return nil
		}
	}
	return fmt.Errorf("%w: key %q is %s, expected a version from %d to %d", payload.ErrMismatch, d.formatKey(keyIndex), describe(), oldestVersion, newestVersion)
}

func (d *dataset) checkAbsent(keyIndex int, oldestVersion uint32) error {
	return d.checkObservation(keyIndex, oldestVersion,
		func(version uint32) bool { return d.isAbsent(keyIndex, version) },
		func() string { return "absent" })
}

// sampleZipf returns an index below count with probability proportional to (index+1)^-exponent, by
// rejection-inversion. Unlike rand.Zipf it accepts exponents up to 1 and a count that changes between calls.
func sampleZipf(random *rand.Rand, count int, exponent float64) int {
	if exponent == 0 {
		return random.IntN(count)
	}
	power := 1 - exponent
	if power == 0 {
		power = 1e-6 // The integral has a removable singularity here.
	}
	integrate := func(rank float64) float64 { return math.Pow(rank, power) / power }
	low, high := integrate(1.5)-1, integrate(float64(count)+0.5)
	for {
		area := low + random.Float64()*(high-low)
		rank := min(max(math.Round(math.Pow(area*power, 1/power)), 1), float64(count))
		if area >= integrate(rank+0.5)-math.Pow(rank, -exponent) {
			return int(rank) - 1
		}
	}
}
