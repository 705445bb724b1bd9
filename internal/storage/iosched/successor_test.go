package iosched

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Two requests that start together reach the disk in either order, and the wrong one costs two more seeks.
func TestNoTransferStartsBesideAnyPieceOfAReadOnASeekingDisk(t *testing.T) {
	const pieceTime = 14 * time.Millisecond
	var s Scheduler
	now := time.Unix(1, 0)
	var startedRequests []*Request
	submitRead := func(request *Request) *Request {
		request.Class, request.Kind, request.Size, request.IOCount = Repair, Read, MaxPieceSize, 1
		request.OnStart = func() { startedRequests = append(startedRequests, request) }
		s.Submit(now, request)
		s.Dispatch(now)
		return request
	}
	finishRead := func(request *Request) {
		now = now.Add(pieceTime)
		s.Finish(now, request)
		s.Dispatch(now)
	}
	for range 20 {
		finishRead(submitRead(&Request{}))
	}
	startedRequests = nil

	firstPiece, otherTransfer := submitRead(&Request{HasSuccessor: true}), submitRead(&Request{HasSuccessor: true})
	finishRead(firstPiece)
	lastPiece := submitRead(&Request{IsSuccessor: true})
	require.Equal(t, []*Request{firstPiece, lastPiece}, startedRequests)
	finishRead(lastPiece)
	require.Equal(t, []*Request{firstPiece, lastPiece, otherTransfer}, startedRequests)
}
