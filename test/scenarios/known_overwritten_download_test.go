package scenarios

import (
	"bytes"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/test/knownissues"
)

// pausingWriter calls pause before its first write.
type pausingWriter struct {
	bytes.Buffer
	pause func()
}

func (w *pausingWriter) Write(data []byte) (int, error) {
	if w.Len() == 0 {
		w.pause()
	}
	return w.Buffer.Write(data)
}

// The download needs 9 minutes for 4 MiB, which is above the lowest allowed rate.
func TestKnownIssueSlowDownloadOfAnOverwrittenVersionIsCut(t *testing.T) {
	runScenario(t, configureLargeChunks(16<<20), func(t *testing.T, f *fixture) {
		m := f.GetMachine(0)
		f.putObject(m, "key", slowTransferSize)
		expected, bucket := f.objects["key"], f.GetMap().Buckets[bucketName]
		content := &pausingWriter{pause: func() {
			f.putObject(m, "key", 1)
			time.Sleep(9 * time.Minute)
		}}
		query := &object.Query{Bucket: bucket.ID, Key: "key", Get: &object.GetQuery{}}
		err := m.GetNode().Gateway.Download(t.Context(), bucket, query, func(*object.QueryResult) (io.Writer, error) { return content, nil })
		require.True(t, bytes.HasPrefix(expected, content.Bytes()))
		knownissues.ExpectFailure(t, err)
	})
}
