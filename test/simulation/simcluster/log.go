package simcluster

import (
	"context"
	"flag"
	"log/slog"
	"os"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
)

const logTailLineCount = 300

// panicPattern matches the reports of the S3 server and of net/http, which recover from the panic of a handler.
var panicPattern = regexp.MustCompile(`^S3 request panicked|^http: panic serving`)

var shouldStreamLog = flag.Bool("simulation.log", false, "write the nodes' whole log to standard error")

// logTail keeps the last lines that any node logged.
type logTail struct {
	handler slog.Handler
	mutex   sync.Mutex
	lines   []string
	// firstPanic is the first record that matches panicPattern, at any level.
	firstPanic atomic.Pointer[string]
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
	return slog.New(mutableHandler{l.handler, l, isMuted}).With("host", hostName)
}

type mutableHandler struct {
	slog.Handler
	tail    *logTail
	isMuted *atomic.Bool
}

func (h mutableHandler) Enabled(context.Context, slog.Level) bool {
	return h.isMuted == nil || !h.isMuted.Load()
}

func (h mutableHandler) Handle(ctx context.Context, record slog.Record) error {
	if panicPattern.MatchString(record.Message) {
		report := record.Message
		for attribute := range record.Attrs {
			report += " " + attribute.String()
		}
		h.tail.firstPanic.CompareAndSwap(nil, &report)
	}
	if !h.Handler.Enabled(ctx, record.Level) {
		return nil
	}
	return h.Handler.Handle(ctx, record)
}

func (h mutableHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return mutableHandler{h.Handler.WithAttrs(attributes), h.tail, h.isMuted}
}
