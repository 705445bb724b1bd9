package object

import (
	"context"
	"time"
)

// MaxProposalDelay bounds the time from a successful CheckAbandonment to the proposal.
const MaxProposalDelay = 9 * time.Second

// ErrRequestAbandoned ends a write whose client may have left so long ago that the write could undo newer ones.
// An earlier proposal of it may have taken effect.
var ErrRequestAbandoned = newRefusal("RequestAbandoned", "The client may have stopped waiting for the request.")

// OvertakeMargin is missing from Command.UnwatchedMillis, so that a client's previous write does not refuse its next one.
const OvertakeMargin = time.Second

// ErrUploadOvertaken refuses an upload that would undo a write which its client may have sent after it gave up.
var ErrUploadOvertaken = ErrServiceUnavailable.WithMessage("The key has changed while this upload waited behind a proxy, " +
	"which can hide that its client has left. The upload had no effect.")

// AbandonmentChecker knows the client of a write.
type AbandonmentChecker interface {
	// CheckAbandonment returns for how long the write may still be proposed, or ErrRequestAbandoned. It may be called concurrently.
	CheckAbandonment() (time.Duration, error)
}

type abandonmentCheckerKey struct{}

// WithAbandonmentChecker returns a context for which CheckAbandonment asks checker.
func WithAbandonmentChecker(ctx context.Context, checker AbandonmentChecker) context.Context {
	return context.WithValue(ctx, abandonmentCheckerKey{}, checker)
}

// CheckAbandonment precedes each attempt to propose a client's write. A cancellation of ctx cannot replace it: after a
// pause of the process, the goroutine that cancels would race with the proposal. The duration is zero if ctx has no checker.
func CheckAbandonment(ctx context.Context) (time.Duration, error) {
	if checker, hasChecker := ctx.Value(abandonmentCheckerKey{}).(AbandonmentChecker); hasChecker {
		return checker.CheckAbandonment()
	}
	return 0, nil
}

// IsClientWrite reports whether the command can change what clients read. Chunks and renewals precede the end of an
// upload, and a command without a request ID finishes or undoes what an earlier one began.
func (c *Command) IsClientWrite() bool {
	return c.RequestID != RequestID{} && c.AppendChunks == nil && c.RenewCall == nil
}
