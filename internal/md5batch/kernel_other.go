//go:build !amd64 || purego

package md5batch

const hasVectorKernel = false

func compressJobs(jobs []*job, size int) {
	for _, j := range jobs {
		j.state.compress(j.blocks[:size])
	}
}
