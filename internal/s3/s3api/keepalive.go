package s3api

import (
	"encoding/xml"
	"net/http"
	"time"
)

// startKeepAlive keeps a slow operation within the client's read timeout until stop is called. After the server's
// keepAliveInterval it calls prepareHeader and, if that returns true, sends the status 200 and then a space per
// interval. As on AWS, the document that follows may be an error, which SDKs detect by its root element.
//
// Only prepareHeader may use the response until stop has returned. Headers that are set later may be lost.
func (r *request) startKeepAlive(prepareHeader func() bool) (stop func()) {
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
				if !prepareHeader() {
					return
				}
				r.isKeptAlive = true
				r.setHeader("Content-Type", xmlContentType)
			}
			r.refreshWriteDeadline()
			// A failed write cancels the request's context.
			count, _ := r.transfers.trackIO(r.writer.Write, []byte(text))
			r.sentByteCount += int64(count)
			_ = http.NewResponseController(r.writer).Flush()
		}
	}()
	return func() {
		close(stopped)
		<-finished
	}
}
