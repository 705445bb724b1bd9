// Package s3mock is an in-memory S3 bucket with selectable defects, for testing the benchmarks' checks.
// It does not verify signatures.
package s3mock

import (
	"crypto/md5"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/kavrel/kavrel/internal/bench/s3client"
)

// defectPeriod is the number of requests from one that shows the defect to the next.
const defectPeriod = 5

// Defect is a deviation from correct behavior.
type Defect string

// Defects. DefectNone and DefectUnknownOutcome break no promise.
const (
	DefectNone Defect = "none"
	// DefectUnknownOutcome answers a mutation with 503, and applies it immediately, later or never.
	DefectUnknownOutcome Defect = "unknown outcome"
	// DefectStaleRead returns the previous version of a key.
	DefectStaleRead Defect = "stale read"
	// DefectLostWrite acknowledges a PUT without storing it.
	DefectLostWrite Defect = "lost write"
	// DefectIgnoredCondition applies a PUT whose condition is false.
	DefectIgnoredCondition Defect = "ignored condition"
	// DefectShortListing omits a key from a listing.
	DefectShortListing Defect = "short listing"
	// DefectCorruptBody inverts the last byte of a body.
	DefectCorruptBody Defect = "corrupt body"
	// DefectWrongETag returns a constant ETag from a PUT.
	DefectWrongETag Defect = "wrong ETag"
)

// Server is an http.Handler and an http.RoundTripper.
type Server struct {
	defect Defect

	mutex           sync.Mutex
	requestCount    int
	bodies          map[string][]byte
	previousBodies  map[string][]byte
	delayedMutation func() int
}

// NewServer returns an empty bucket that shows defect in every fifth request.
func NewServer(defect Defect) *Server {
	return &Server{defect: defect, bodies: map[string][]byte{}, previousBodies: map[string][]byte{}}
}

// RoundTrip serves request without a network.
func (s *Server) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	s.ServeHTTP(recorder, request)
	return recorder.Result(), nil
}

func (s *Server) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var requestBody []byte
	if request.Method == http.MethodPut {
		var err error
		if requestBody, err = io.ReadAll(request.Body); err != nil {
			return
		}
	}
	status, responseBody := s.serve(writer.Header(), request, requestBody)
	var first, last int
	if _, err := fmt.Sscanf(request.Header.Get("Range"), "bytes=%d-%d", &first, &last); err == nil && status == http.StatusOK {
		writer.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", first, last, len(responseBody)))
		status, responseBody = http.StatusPartialContent, responseBody[first:last+1]
	} else if status != http.StatusOK {
		codes := map[int]string{http.StatusNotFound: "NoSuchKey", http.StatusPreconditionFailed: "PreconditionFailed", http.StatusServiceUnavailable: "SlowDown"}
		responseBody = []byte("<Error><Code>" + codes[status] + "</Code></Error>")
	}
	writer.Header().Set("Content-Length", strconv.Itoa(len(responseBody)))
	writer.WriteHeader(status)
	_, _ = writer.Write(responseBody)
}

func (s *Server) serve(header http.Header, request *http.Request, body []byte) (status int, responseBody []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	defect := DefectNone
	if s.requestCount++; s.requestCount%defectPeriod == 0 {
		defect = s.defect
	}
	_, key, _ := strings.Cut(request.URL.Path[1:], "/")
	switch {
	case key == "":
		return http.StatusOK, s.listKeys(request, defect)
	case request.Method == http.MethodGet:
		return s.readKey(header, key, defect)
	}
	header.Set("Etag", formatETag(body))
	ifMatch, ifNoneMatch := request.Header.Get("If-Match"), request.Header.Get("If-None-Match")
	mutate := func() int {
		current, exists := s.bodies[key]
		if defect != DefectIgnoredCondition && (ifNoneMatch != "" && exists || ifMatch != "" && ifMatch != formatETag(current)) {
			return http.StatusPreconditionFailed
		}
		if s.previousBodies[key], s.bodies[key] = current, body; body == nil {
			delete(s.bodies, key)
		}
		return http.StatusOK
	}
	switch defect {
	case DefectLostWrite:
		return http.StatusOK, nil
	case DefectWrongETag:
		header.Set("Etag", formatETag(nil))
	case DefectUnknownOutcome:
		s.applyAmbiguously(mutate)
		return http.StatusServiceUnavailable, nil
	}
	return mutate(), nil
}

func (s *Server) applyAmbiguously(mutate func() int) {
	if s.delayedMutation != nil {
		s.delayedMutation()
		s.delayedMutation = nil
	}
	switch s.requestCount % 3 {
	case 0:
		mutate()
	case 1:
		s.delayedMutation = mutate
	}
}

func (s *Server) readKey(header http.Header, key string, defect Defect) (status int, body []byte) {
	if body = s.bodies[key]; defect == DefectStaleRead && s.previousBodies[key] != nil {
		body = s.previousBodies[key]
	}
	if body == nil {
		return http.StatusNotFound, nil
	}
	header.Set("Etag", formatETag(body))
	if defect == DefectCorruptBody {
		body = slices.Clone(body)
		body[len(body)-1] ^= 0xff
	}
	return http.StatusOK, body
}

func (s *Server) listKeys(request *http.Request, defect Defect) []byte {
	query := request.URL.Query()
	maxKeys, _ := strconv.Atoi(query.Get("max-keys"))
	var page s3client.Page
	for _, key := range slices.Sorted(maps.Keys(s.bodies)) {
		if !strings.HasPrefix(key, query.Get("prefix")) || key <= query.Get("continuation-token") {
			continue
		}
		if page.IsTruncated = len(page.Contents) == maxKeys; page.IsTruncated {
			break
		}
		page.Contents = append(page.Contents, s3client.Entry{Key: key, ETag: formatETag(s.bodies[key]), Size: int64(len(s.bodies[key]))})
		page.NextContinuationToken = key
	}
	if defect == DefectShortListing && len(page.Contents) > 0 {
		page.Contents = page.Contents[1:]
	}
	document, _ := xml.Marshal(page)
	return document
}

func formatETag(body []byte) string { return fmt.Sprintf(`"%x"`, md5.Sum(body)) }
