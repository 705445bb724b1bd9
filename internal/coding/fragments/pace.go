package fragments

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/network/transport"
	"github.com/kavrel/kavrel/internal/storage/chunkstore"
)

const (
	minOverloadDelay = 20 * time.Millisecond
	maxOverloadDelay = time.Second
)

// PaceFunc runs background work that reads or writes byteCount bytes on this node, once the latency of its clients allows it.
type PaceFunc func(ctx context.Context, class chunkstore.Class, byteCount int, run func() error) error

// GetClass returns the class of the disk operations of work with priority p.
func (p Priority) GetClass() chunkstore.Class {
	switch {
	case p == PriorityClient:
		return chunkstore.ClassClient
	case p.IsUrgent():
		return chunkstore.ClassUrgentRepair
	case p < PriorityMove:
		return chunkstore.ClassRepair
	}
	return chunkstore.ClassMove
}

// RetryOverloaded repeats a background call for as long as its receiver refuses it as overloaded, or until ctx ends.
// Many leaders send to one holder at once, and one refusal would waste the other fragments of a stripe.
func RetryOverloaded(ctx context.Context, call func() error) error {
	for delay := minOverloadDelay; ; delay = min(2*delay, maxOverloadDelay) {
		if err := call(); !errors.Is(err, transport.ErrOverloaded) || !async.Sleep(ctx, delay+rand.N(delay)) {
			return err
		}
	}
}
