package admin

import (
	"encoding/json"
	"net/http"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
)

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
	case *adminapi.ImportResult:
		// The request holds the secrets of all keys.
		change = result
	}
	encoded, _ := json.Marshal(change) // Every document of the API is encodable.
	fields := []any{"path", r.URL.Path, "client", r.RemoteAddr, "access_key", accessKey, "change", string(encoded)}
	if err != nil {
		s.config.Logger.Info("admin request failed", append(fields, "error", err)...)
	} else {
		s.config.Logger.Info("admin request", fields...)
	}
}
