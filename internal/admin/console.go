package admin

import (
	"context"
	"net/http"
	"strings"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/console"
)

func (s *Server) newConsole() *console.Console {
	var credentials []console.Credential
	for _, key := range s.config.RootKeys {
		credentials = append(credentials, console.Credential{AccessKey: key.ID, SecretKey: key.Secret})
	}
	return console.New(s.config.Name, credentials, map[string]http.HandlerFunc{
		"GET /console/overview": s.serveOverview,
		"GET /console/history":  s.serveHistory,
		"POST /console/object":  s.serveLookup,
	})
}

// CreateConsoleLink returns a link that logs one browser in to this node's console.
func (s *Server) CreateConsoleLink(context.Context, *adminapi.Empty) (*adminapi.ConsoleLink, error) {
	return &adminapi.ConsoleLink{Fragment: s.console.IssueLinkFragment()}, nil
}

// serveLookup does not trim the object key, which may begin or end with a space.
func (s *Server) serveLookup(w http.ResponseWriter, r *http.Request) {
	location, err := s.LocateObject(r.Context(), &adminapi.LocateRequest{
		Bucket: strings.ToLower(strings.TrimSpace(r.PostFormValue("bucket"))), Key: r.PostFormValue("key"),
		VersionID: strings.TrimSpace(r.PostFormValue("version_id")),
	})
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	writeJSON(w, http.StatusOK, location)
}
