package s3api

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/kavrel/kavrel/internal/model/object"
)

const (
	// maxPartialDocumentBytes bounds the memory of all XML bodies that have arrived in part and are not small.
	maxPartialDocumentBytes = 2 * maxBatchBytes
	// smallDocumentBytes is comparable to the other memory of a connection. A body up to this size is never evicted.
	smallDocumentBytes = 8 << 10
	documentReadBytes  = 4 << 10
)

var errDocumentEvicted = object.ErrSlowDown.WithMessage("Other requests needed the memory of this request's incomplete body. Send it again.")

// partialDocuments buffers request bodies while they arrive. When it is full, it evicts the body with the largest
// product of size and stall length, so stalled clients neither exhaust memory nor delay others. The zero value is
// ready for use.
type partialDocuments struct {
	mutex     sync.Mutex
	documents []*partialDocument
	byteCount int
	// receivedByteCount only grows. It is the clock that measures stalls.
	receivedByteCount int64
}

type partialDocument struct {
	data []byte
	// updateTime is the value of receivedByteCount after the latest data.
	updateTime int64
	isEvicted  bool
}

// readAll is io.ReadAll, but returns errDocumentEvicted after an eviction.
func (p *partialDocuments) readAll(source io.Reader) ([]byte, error) {
	prefix, err := io.ReadAll(io.LimitReader(source, smallDocumentBytes+1))
	if err != nil || len(prefix) <= smallDocumentBytes {
		return prefix, err
	}
	document := &partialDocument{}
	p.appendData(document, prefix)
	for buffer := prefix[:documentReadBytes]; err == nil; {
		var count int
		if count, err = source.Read(buffer); !p.appendData(document, buffer[:count]) {
			return nil, errDocumentEvicted
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if document.isEvicted {
		return nil, errDocumentEvicted
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return p.removeDocument(document), err
}

// appendData registers a new document, and reports whether an existing one was still present.
func (p *partialDocuments) appendData(document *partialDocument, data []byte) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if document.isEvicted {
		return false
	}
	if document.data == nil {
		p.documents = append(p.documents, document)
	}
	p.byteCount -= cap(document.data)
	document.data = append(document.data, data...)
	p.byteCount += cap(document.data)
	p.receivedByteCount += int64(len(data))
	document.updateTime = p.receivedByteCount
	for p.byteCount > maxPartialDocumentBytes {
		candidate := slices.MaxFunc(p.documents, func(a, b *partialDocument) int {
			return cmp.Compare(p.getEvictionPriority(a), p.getEvictionPriority(b))
		})
		candidate.isEvicted = true
		p.removeDocument(candidate)
	}
	return true
}

// getEvictionPriority includes the size, because under heavy traffic every body appears stalled between two reads.
func (p *partialDocuments) getEvictionPriority(document *partialDocument) float64 {
	return float64(len(document.data)) * float64(p.receivedByteCount-document.updateTime)
}

// removeDocument returns the data of document. The caller holds the mutex.
func (p *partialDocuments) removeDocument(document *partialDocument) (data []byte) {
	p.documents = slices.DeleteFunc(p.documents, func(other *partialDocument) bool { return other == document })
	data, document.data = document.data, nil
	p.byteCount -= cap(data)
	return data
}
