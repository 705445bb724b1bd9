package main

import (
	"io"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/bench/history"
	"github.com/kavrel/kavrel/internal/bench/s3mock"
)

func runForOutput(t *testing.T, commandLine string) (string, error) {
	var output strings.Builder
	err := runCommand(t.Context(), strings.Fields(commandLine), console{output: &output, progress: io.Discard})
	return output.String(), err
}

// startMock returns the flags that select a new mock server.
func startMock(t *testing.T, defect s3mock.Defect) string {
	server := httptest.NewServer(s3mock.NewServer(defect))
	t.Cleanup(server.Close)
	return " --access-key key --secret-key secret --endpoints " + server.URL
}

func TestLoadReportsMerge(t *testing.T) {
	endpointFlags, directory := startMock(t, s3mock.DefectNone), t.TempDir()
	var paths []string
	for _, seed := range []string{"1", "2"} {
		paths = append(paths, filepath.Join(directory, seed))
		_, err := runForOutput(t, "load --duration 200ms --put-rate 100 --size 1KiB-4KiB --read-back --seed "+seed+" -o "+paths[len(paths)-1]+endpointFlags)
		require.NoError(t, err)
	}
	output, err := runForOutput(t, "merge "+strings.Join(paths, " "))
	require.NoError(t, err)
	require.Regexp(t, `put +40 `, output)
	require.Regexp(t, `read-back +40 `, output)
}

func TestLoadFailsAfterLostWrite(t *testing.T) {
	_, err := runForOutput(t, "load --preload 20 --size 1KiB --read-back"+startMock(t, s3mock.DefectLostWrite))
	require.ErrorContains(t, err, "4 wrong answers")
}

func TestCheckRepeatsTheVerdictOfHistory(t *testing.T) {
	for defect, expected := range map[s3mock.Defect]error{s3mock.DefectNone: nil, s3mock.DefectLostWrite: history.ErrViolation} {
		path := filepath.Join(t.TempDir(), "history.json")
		recordOutput, err := runForOutput(t, "history --duration 1s --interval 2ms --max-size 1KiB -o "+path+startMock(t, defect))
		require.ErrorIs(t, err, expected)
		checkOutput, err := runForOutput(t, "check "+path)
		require.ErrorIs(t, err, expected)
		require.Equal(t, recordOutput, checkOutput)
	}
}

func FuzzSizeRange(f *testing.F) {
	for _, text := range []string{"4KiB", "64KiB-256KiB", "2-1", "-", "0", "16EiB"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var sizes sizeRange
		if sizes.UnmarshalText([]byte(text)) == nil {
			require.Positive(t, sizes.minimum)
			require.LessOrEqual(t, sizes.minimum, sizes.maximum)
		}
	})
}

func TestSizeWithADecimalCommaIsRefused(t *testing.T) {
	require.Error(t, new(byteSize).UnmarshalText([]byte("1,5GB")))
}

func TestIntegerFlagsAreDecimal(t *testing.T) {
	command := "load --size 1KiB --read-back" + startMock(t, s3mock.DefectNone)
	output, err := runForOutput(t, command+" --preload 010 --seed 018446744073709551615")
	require.NoError(t, err)
	require.Regexp(t, `read-back +10 `, output)
	for _, flag := range []string{"--preload=0x10", "--seed=-1", "--seed=18446744073709551616", "--start-at=0b1"} {
		_, err := runForOutput(t, command+" "+flag)
		require.ErrorContains(t, err, "expected a decimal", flag)
	}
}
