package s3api

import (
	"encoding/xml"
	"io"
	"maps"
	"net/http"
	"time"
)

// startKeepAlive keeps a slow operation within the client's read timeout until stop is called. After the server's
// keepAliveInterval it sends the status 200, and then a space per interval. As on AWS, the document that follows may
// be an error, which SDKs detect by its root element. Headers that the operation sets are lost in that case.
//
// The caller may set headers before it calls stop, but must not write the response.
func (r *request) startKeepAlive() (stop func()) {
	sentHeader := r.responseHeader
	r.responseHeader = http.Header{}
	stopped, finished := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(finished)
		ticker := time.NewTicker(r.server.keepAliveInterval)
		defer ticker.Stop()
		for text := xml.Header; ; text = " " {
			select {
			case <-stopped:
				return
			case <-ticker.C:
			}
			if !r.isKeptAlive {
				r.isKeptAlive = true
				sentHeader.Set("Content-Type", xmlContentType)
			}
			r.refreshWriteDeadline()
			// A failed write cancels the request's context.
			count, _ := io.WriteString(r.writer, text)
			r.sentByteCount += int64(count)
			_ = http.NewResponseController(r.writer).Flush()
		}
	}()
	return func() {
		close(stopped)
		<-finished
		maps.Copy(sentHeader, r.responseHeader)
		r.responseHeader = sentHeader
	}
}
