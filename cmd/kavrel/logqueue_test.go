package main

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestBlockedLogDropsRecordsAndCountsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordSize, excessCount = 1 << 10, 7
		reader, writer := io.Pipe()
		queue := &logQueue{output: writer, directLogger: slog.New(slog.NewTextHandler(writer, nil))}
		var expected []byte
		for index := range 1 + maxQueuedLogBytes/recordSize + excessCount {
			record := fmt.Appendf(nil, "%*d\n", recordSize-1, index)
			_, err := queue.Write(record)
			require.NoError(t, err)
			expected = append(expected, record...)
			synctest.Wait()
		}
		queue.flushRecords()
		go func() {
			queue.flushRecords()
			_ = writer.Close()
		}()
		output, err := io.ReadAll(reader)
		require.NoError(t, err)
		report, hasRecords := bytes.CutPrefix(output, expected[:len(expected)-excessCount*recordSize])
		require.True(t, hasRecords)
		require.Regexp(t, `^time=\S+ level=ERROR msg="dropped log records.* count=7\n$`, string(report))
	})
}
