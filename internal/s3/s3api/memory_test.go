package s3api

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
)

func TestHeadersOfManyFieldsShareOneBudget(t *testing.T) {
	for _, options := range [][]func(*Config){nil, {enableTLS(t)}} {
		f := newFixture(t, options...)
		// Each header reserves 54 KiB. Go 1.27 refuses one of over 500 fields.
		const connectionCount = 340
		statuses := make(chan int, connectionCount)
		var connections []net.Conn
		for range connectionCount {
			connection, err := net.Dial("tcp", f.address)
			require.NoError(t, err)
			if options != nil {
				config := f.httpClient.Transport.(*http.Transport).TLSClientConfig.Clone()
				config.ServerName = "127.0.0.1"
				connection = tls.Client(connection, config)
			}
			connections = append(connections, connection)
			go func() {
				status := 0
				if response, err := http.ReadResponse(bufio.NewReader(connection), nil); err == nil {
					defer response.Body.Close()
					status = response.StatusCode
				}
				statuses <- status
			}()
			// A refusal may interrupt the write.
			_, _ = io.WriteString(connection, "GET / HTTP/1.1\r\n"+strings.Repeat("a:\r\n", 480))
		}
		require.Equal(t, http.StatusServiceUnavailable, <-statuses)
		require.Equal(t, http.StatusOK, f.send("PUT", "/photos/lines", strings.Repeat("a\n", 1<<20)).status, "a body is not counted")
		for _, connection := range connections {
			_ = connection.Close()
		}
		require.Eventually(t, func() bool { return f.server.connectionCount.Load() <= 1 }, time.Minute, time.Millisecond)
		for range 1000 {
			require.Equal(t, http.StatusOK, f.send("HEAD", "/photos", "", "User-Agent", strings.Repeat("a", 30<<10)).status)
		}
	}
}

func TestPlainRequestToTLSServerIsToldSo(t *testing.T) {
	f := newFixture(t, enableTLS(t))
	response, err := f.httpClient.Get("http://" + f.address)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(body), "HTTP request to an HTTPS server")
}

func TestManyXMLAttributesAreRefusedBeforeTheyAreParsed(t *testing.T) {
	data := []byte("<Delete" + strings.Repeat(` ab="cd"`, 100_000) + "/>")
	require.Less(t, testing.AllocsPerRun(1, func() {
		require.ErrorIs(t, decodeXML(data, &deleteRequest{}), errMalformedXML)
	}), 10_000.0)
	key := strings.Repeat("=", object.MaxKeyLength)
	require.NoError(t, decodeXML(fmt.Appendf(nil, `<Delete>%s</Delete>`, strings.Repeat(`<Object><Key xmlns="">`+key+"</Key></Object>", 3)), &deleteRequest{}))
}

type stalledWriter struct {
	*httptest.ResponseRecorder
	statuses chan int
	resumed  chan struct{}
}

func (w stalledWriter) Write(data []byte) (int, error) {
	select {
	case w.statuses <- w.Code:
	default:
	}
	<-w.resumed
	return len(data), nil
}

func TestStalledXMLResponsesShareOneBudget(t *testing.T) {
	f := newFixture(t)
	// The request and its response have over 1 MB each.
	body := "<Delete>" + strings.Repeat("<Object><Key>"+strings.Repeat("k", object.MaxKeyLength)+"</Key></Object>", 1000) + "</Delete>"
	f.requireStalledRequestLimit(2, "POST", "/photos?delete", body)
	for index := range 1000 {
		f.requireSuccess("PUT", fmt.Sprintf("/photos/%01024d", index), "")
	}
	f.requireStalledRequestLimit(7, "GET", "/photos", "")
}

func (f *fixture) requireStalledRequestLimit(limit int, method, target, body string) {
	t := f.t
	var requests sync.WaitGroup
	defer requests.Wait()
	resumed, statusCounts := make(chan struct{}), map[int]int{}
	startRequest := func(f *fixture) int {
		writer := stalledWriter{httptest.NewRecorder(), make(chan int, 1), resumed}
		request := f.newRequest(method, target, body)
		request.Host = f.address
		requests.Go(func() { f.server.serveHTTP(writer, request) })
		return <-writer.statuses
	}
	for range 10 {
		statusCounts[startRequest(f)]++
	}
	otherKeyStatus := startRequest(f.withKey(&cluster.AccessKey{}))
	close(resumed)
	requests.Wait()
	require.Equal(t, map[int]int{http.StatusOK: limit, http.StatusServiceUnavailable: 10 - limit}, statusCounts)
	require.Equal(t, http.StatusOK, otherKeyStatus)
	require.Equal(t, http.StatusOK, startRequest(f))
}
