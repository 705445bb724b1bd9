package main

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/kavrel/kavrel/internal/base/audit"
)

// openAuditLog returns a log that opens path again after each SIGHUP.
func openAuditLog(path string, logger *slog.Logger) (*audit.Log, error) {
	log, err := audit.Open(audit.Config{Open: func() (io.WriteCloser, error) { return audit.OpenFile(path) }, Logger: logger})
	if err != nil {
		return nil, fmt.Errorf("--audit-log: %w", err)
	}
	hangups := make(chan os.Signal, 1)
	signal.Notify(hangups, syscall.SIGHUP)
	go func() {
		for range hangups {
			log.Reopen()
		}
	}()
	return log, nil
}
