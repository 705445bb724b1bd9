//go:build !purego

package md5batch

import (
	"math"

	"golang.org/x/sys/cpu"
)

var hasVectorKernel = cpu.X86.HasAVX2 && cpu.X86.HasAVX512VL

// stepConstants is the table T of RFC 1321, section 3.4.
var stepConstants = func() (table [64]uint32) {
	for index := range table {
		table[index] = uint32(math.Abs(math.Sin(float64(index+1))) * (1 << 32))
	}
	return table
}()

// compressLanes advances the state of each lane over size bytes at its input. size is a positive multiple of 64.
//
//go:noescape
func compressLanes(words *[4][laneCount]uint32, inputs *[laneCount]*byte, size int, constants *[64]uint32)

// compressJobs advances the state of each job over the first size bytes of its blocks.
func compressJobs(jobs []*job, size int) {
	var words [4][laneCount]uint32
	var inputs [laneCount]*byte
	for lane := range laneCount {
		// An unused lane repeats the last job.
		j := jobs[min(lane, len(jobs)-1)]
		inputs[lane] = &j.blocks[:size][0]
		for index, word := range j.state {
			words[index][lane] = word
		}
	}
	compressLanes(&words, &inputs, size, &stepConstants)
	for lane, j := range jobs {
		for index := range j.state {
			j.state[index] = words[index][lane]
		}
	}
}
