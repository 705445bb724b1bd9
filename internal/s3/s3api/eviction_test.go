package s3api

import (
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func (f *fixture) waitForActiveConnections(count int64) {
	require.Eventually(f.t, func() bool { return f.server.connections.activeCount.Load() == count }, time.Minute, time.Millisecond)
}

func TestIdleConnectionsDoNotLockOutANewClient(t *testing.T) {
	const maxCount = 4
	f := newFixture(t, func(config *Config) { config.MaxConnections = maxCount })
	var connections []*rawConnection
	for index := range 6 * maxCount {
		connection := f.dialServer()
		// The others never send a request.
		if connections = append(connections, connection); index%2 == 0 {
			connection.writeRequest(f.newRequest("GET", "/photos", ""), 0)
			require.Equal(t, http.StatusOK, connection.readResponse().status)
			f.waitForActiveConnections(0)
		}
	}
	for _, connection := range connections[:2*maxCount] {
		_, err := connection.reader.ReadByte()
		require.ErrorIs(t, err, io.EOF)
	}
}

func TestOnlyLongIdleConnectionsAreEvictedBelowTwiceTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const maxCount = 2
		tracker := newConnectionTracker()
		openConnection := func() net.Conn {
			connection := &net.TCPConn{}
			tracker.recordState(connection, http.StateNew)
			return connection
		}
		active, reused, unused := openConnection(), openConnection(), openConnection()
		tracker.recordState(active, http.StateActive)
		require.Nil(t, tracker.evictIdleConnection(maxCount))
		time.Sleep(minEvictedIdleDuration)
		tracker.recordState(reused, http.StateActive)
		tracker.recordState(reused, http.StateIdle)
		require.Same(t, unused, tracker.evictIdleConnection(maxCount))
		time.Sleep(minEvictedIdleDuration)
		require.Nil(t, tracker.evictIdleConnection(maxCount))

		// A request can arrive just before its connection is closed.
		tracker.recordState(unused, http.StateActive)
		tracker.recordState(unused, http.StateClosed)
		require.EqualValues(t, 1, tracker.activeCount.Load())
		require.True(t, tracker.hasConnectionInUse())
		tracker.recordState(active, http.StateClosed)
		require.False(t, tracker.hasConnectionInUse())
	})
}
