package admin

import (
	"encoding/json"
	"net"
	"net/http"
	"strings"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/base/audit"
)

// auditRequest completes record with the time, the address and the operation of r.
func (s *Server) auditRequest(r *http.Request, record audit.Record) {
	if s.config.AuditLog != nil {
		record.Time, record.Operation = s.config.Clock.Now(), "admin:"+strings.TrimPrefix(strings.TrimPrefix(r.URL.Path, adminapi.PathPrefix), "/")
		record.Address, _, _ = net.SplitHostPort(r.RemoteAddr)
		s.config.AuditLog.Append(record)
	}
}

// auditOutcome audits a request that ended with err. A zero record.Status becomes 200 if err is nil.
func (s *Server) auditOutcome(r *http.Request, record audit.Record, err error) {
	if err != nil {
		record.ErrorCode = "Failed"
	} else if record.Status == 0 {
		record.Status = http.StatusOK
	}
	s.auditRequest(r, record)
}

// auditAuthentication records no access key, since the client may have put a secret in its place.
func (s *Server) auditAuthentication(r *http.Request, isAccepted bool) {
	if isAccepted {
		s.auditRequest(r, audit.Record{Status: http.StatusOK})
	} else {
		s.auditRequest(r, audit.Record{Status: http.StatusForbidden, ErrorCode: "AccessDenied"})
	}
}

// logChange logs an operation that the root key accessKey requested, with its arguments and without any secret.
func (s *Server) logChange(r *http.Request, accessKey string, request, response any, err error) {
	change := request
	switch result := response.(type) {
	case *adminapi.Key:
		if result != nil {
			key := *result
			key.SecretKey = ""
			change = key
		}
	case *adminapi.Webhook:
		// The request's URL may hold a secret.
		change = request.(*adminapi.WebhookRequest).Name
	case *adminapi.Remote:
		// The request holds a secret.
		change = request.(*adminapi.Remote).Name
	case *adminapi.ImportResult:
		// The request holds the secrets of all keys.
		change = result
	}
	encoded, _ := json.Marshal(change) // Every document of the API is encodable.
	s.auditOutcome(r, audit.Record{AccessKeyID: accessKey, Change: string(encoded)}, err)
	fields := []any{"path", r.URL.Path, "client", r.RemoteAddr, "access_key", accessKey, "change", string(encoded)}
	if err != nil {
		s.config.Logger.Info("admin request failed", append(fields, "error", err)...)
	} else {
		s.config.Logger.Info("admin request", fields...)
	}
}
