package s3api

import (
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"
)

const certificateReloadInterval = 10 * time.Second

// certificateLoader serves a TLS certificate from two files. A handshake rereads them if certificateReloadInterval
// has passed, so an idle server does no work.
type certificateLoader struct {
	certificateFile, keyFile string
	logger                   *slog.Logger
	certificate              atomic.Pointer[tls.Certificate]
	loadTime                 atomic.Pointer[time.Time]
}

func newCertificateLoader(certificateFile, keyFile string, logger *slog.Logger) (*certificateLoader, error) {
	loader := &certificateLoader{certificateFile: certificateFile, keyFile: keyFile, logger: logger}
	loader.loadTime.Store(new(time.Now()))
	return loader, loader.loadFiles()
}

func (l *certificateLoader) loadFiles() error {
	certificate, err := tls.LoadX509KeyPair(l.certificateFile, l.keyFile)
	if err != nil {
		return fmt.Errorf("load TLS certificate %q with key %q: %w", l.certificateFile, l.keyFile, err)
	}
	l.certificate.Store(&certificate)
	return nil
}

// GetCertificateSource returns the function that supplies the server's current certificate, or nil without TLS.
func (s *Server) GetCertificateSource() func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return s.getCertificate
}

// getCertificate keeps the previous certificate while the files are unreadable or do not match.
func (l *certificateLoader) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	loadTime := l.loadTime.Load()
	if time.Since(*loadTime) >= certificateReloadInterval && l.loadTime.CompareAndSwap(loadTime, new(time.Now())) {
		if err := l.loadFiles(); err != nil {
			l.logger.Warn("keeping the previous TLS certificate", "error", err)
		}
	}
	return l.certificate.Load(), nil
}
