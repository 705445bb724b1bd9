package simcluster

import (
	"context"
	"flag"
	"log/slog"
	"os"
	"strings"
	"sync"
	"sync/atomic"
)

const logTailLineCount = 300

var shouldStreamLog = flag.Bool("simulation.log", false, "write the nodes' whole log to standard error")

// logTail keeps the last lines that any node logged.
type logTail struct {
	handler slog.Handler
	mutex   sync.Mutex
	lines   []string
}

func newLogTail() *logTail {
	tail := &logTail{}
	tail.handler = slog.NewTextHandler(tail, &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey && attribute.Value.Kind() == slog.KindTime {
			return slog.String(slog.TimeKey, attribute.Value.Time().UTC().Format("15:04:05.0000"))
		}
		return attribute
	}})
	return tail
}

func (l *logTail) Write(line []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.lines = append(l.lines[max(len(l.lines)+1-logTailLineCount, 0):], string(line))
	if *shouldStreamLog {
		return os.Stderr.Write(line)
	}
	return len(line), nil
}

func (l *logTail) String() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return strings.Join(l.lines, "")
}

// newLogger returns a logger that is disabled once isMuted, which may be nil, is set.
func (l *logTail) newLogger(hostName string, isMuted *atomic.Bool) *slog.Logger {
	return slog.New(mutableHandler{l.handler, isMuted}).With("host", hostName)
}

type mutableHandler struct {
	slog.Handler
	isMuted *atomic.Bool
}

func (h mutableHandler) Enabled(ctx context.Context, level slog.Level) bool {
	return (h.isMuted == nil || !h.isMuted.Load()) && h.Handler.Enabled(ctx, level)
}

func (h mutableHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return mutableHandler{h.Handler.WithAttrs(attributes), h.isMuted}
}
