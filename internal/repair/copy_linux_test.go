package repair

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/kavrel/kavrel/internal/model/chunk"
)

const (
	copyFileSize = 1 << 30
	copyStepSize = 256 << 10
	copyBodySize = 64 << 10
)

// BenchmarkPlainCopy gives the lower bound of the CPU time of repair on the file system of TMPDIR. It reads a file,
// sends it over loopback, hashes it and writes it, with one buffer on each side that stays in the cache.
func BenchmarkPlainCopy(b *testing.B) {
	directory := b.TempDir()
	sourcePath := filepath.Join(directory, "source")
	require.NoError(b, os.WriteFile(sourcePath, make([]byte, copyFileSize), 0o600))
	for name, send := range map[string]func(io.Writer, io.Reader) (int64, error){
		"sendfile": io.Copy,
		"buffered": func(output io.Writer, input io.Reader) (int64, error) {
			return io.CopyBuffer(struct{ io.Writer }{output}, struct{ io.Reader }{input}, make([]byte, copyStepSize))
		},
	} {
		b.Run(name, func(b *testing.B) {
			var cpuTime time.Duration
			for b.Loop() {
				cpuTime += measureCopy(b, sourcePath, filepath.Join(directory, "target"), send)
			}
			b.ReportMetric(cpuTime.Seconds()/float64(b.N), "CPU-s/GiB")
		})
	}
}

func measureCopy(b *testing.B, sourcePath, targetPath string, send func(io.Writer, io.Reader) (int64, error)) time.Duration {
	source, err := os.Open(sourcePath)
	require.NoError(b, err)
	defer source.Close()
	target, err := os.Create(targetPath)
	require.NoError(b, err)
	defer os.Remove(targetPath)
	defer target.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(b, err)
	receiver, err := listener.Accept()
	require.NoError(b, err)
	defer receiver.Close()

	startTime := readCPUTime(b)
	var sending errgroup.Group
	sending.Go(func() error {
		defer sender.Close()
		_, err := send(sender, source)
		return err
	})
	data := make([]byte, copyStepSize)
	for range copyFileSize / copyStepSize {
		_, err = io.ReadFull(receiver, data)
		require.NoError(b, err)
		for offset := 0; offset < len(data); offset += copyBodySize {
			chunk.ComputeHash(data[offset:][:copyBodySize])
		}
		_, err = target.Write(data)
		require.NoError(b, err)
	}
	require.NoError(b, sending.Wait())
	return readCPUTime(b) - startTime
}

func readCPUTime(b *testing.B) time.Duration {
	var usage unix.Rusage
	require.NoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
