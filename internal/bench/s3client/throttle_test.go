package s3client

import (
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThrottledConnectionGainsNoCreditWhileIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const bytesPerSecond = 4 * ThrottledBufferSize
		throttle := &Throttle{MinBytesPerSecond: bytesPerSecond, MaxBytesPerSecond: bytesPerSecond}
		clientEnd, serverEnd := net.Pipe()
		go func() {
			content, _ := io.ReadAll(io.LimitReader(serverEnd, 3*bytesPerSecond))
			_, _ = serverEnd.Write(content)
			serverEnd.Close()
		}()
		connection := throttle.wrapConnection(clientEnd)
		time.Sleep(time.Hour)
		start := time.Now()
		_, err := connection.Write(make([]byte, 3*bytesPerSecond))
		require.NoError(t, err)
		require.Equal(t, 3*time.Second, time.Since(start))
		_, err = io.Copy(io.Discard, connection)
		require.NoError(t, err)
		require.Equal(t, 6*time.Second, time.Since(start))
		require.EqualValues(t, 6*bytesPerSecond, throttle.GetByteCount())
	})
}
