package s3api

import (
	"container/list"
	"errors"
	"io"
	"sync"

	"github.com/kavrel/kavrel/internal/object"
)

const (
	// maxPartialDocumentBytes bounds the memory of all XML bodies that have arrived in part.
	maxPartialDocumentBytes = 4 * maxBatchBytes
	documentReadBytes       = 4 << 10
)

var errDocumentEvicted = object.ErrSlowDown.WithMessage("The request body stalled while other requests needed its memory.")

// partialDocuments buffers request bodies while they arrive. When it is full, it evicts the bodies that have stalled
// longest, so stalled clients neither exhaust memory nor delay others. The zero value is ready for use.
type partialDocuments struct {
	mutex sync.Mutex
	// documents holds *partialDocument values, ordered by the time of their latest data.
	documents list.List
	byteCount int
}

type partialDocument struct {
	data      []byte
	isEvicted bool
}

// readAll is io.ReadAll, but returns errDocumentEvicted after an eviction.
func (p *partialDocuments) readAll(source io.Reader) ([]byte, error) {
	p.mutex.Lock()
	element := p.documents.PushBack(&partialDocument{})
	p.mutex.Unlock()
	buffer := make([]byte, documentReadBytes)
	var err error
	for err == nil {
		var count int
		if count, err = source.Read(buffer); !p.appendData(element, buffer[:count]) {
			return nil, errDocumentEvicted
		}
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	document := element.Value.(*partialDocument)
	if document.isEvicted {
		return nil, errDocumentEvicted
	}
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return p.removeDocument(element), err
}

// appendData reports whether the document of element was still present.
func (p *partialDocuments) appendData(element *list.Element, data []byte) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	document := element.Value.(*partialDocument)
	if document.isEvicted {
		return false
	}
	p.byteCount -= cap(document.data)
	document.data = append(document.data, data...)
	p.byteCount += cap(document.data)
	p.documents.MoveToBack(element)
	for oldest := p.documents.Front(); p.byteCount > maxPartialDocumentBytes; {
		candidate, next := oldest.Value.(*partialDocument), oldest.Next()
		// Evicting a request that has sent nothing yet would free nothing.
		if candidate.isEvicted = len(candidate.data) > 0; candidate.isEvicted {
			p.removeDocument(oldest)
		}
		oldest = next
	}
	return true
}

// removeDocument returns the data of element. The caller holds the mutex.
func (p *partialDocuments) removeDocument(element *list.Element) (data []byte) {
	document := p.documents.Remove(element).(*partialDocument)
	data, document.data = document.data, nil
	p.byteCount -= cap(data)
	return data
}
