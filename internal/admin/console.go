package admin

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/url"
	"reflect"
	"strings"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/console"
)

// consoleOperationPaths are the operations that a privileged session may call, at /console/ in place of adminapi.PathPrefix.
var consoleOperationPaths = []string{
	adminapi.CreateBucket.Path, adminapi.DeleteBucket.Path, adminapi.CreateKey.Path, adminapi.RevokeKey.Path,
	adminapi.CheckStop.Path, adminapi.SetMaintenance.Path, adminapi.PreviewDrain.Path, adminapi.SetDraining.Path,
}

// checkConsoleRequest refuses a key that has more than the fields of the console's form. Such a key would outlast the
// login with rights that the login lacks, such as making a bucket public.
func checkConsoleRequest(request any) error {
	key, isKey := request.(*adminapi.Key)
	if isKey && !reflect.DeepEqual(*key, adminapi.Key{
		Name: key.Name, Buckets: key.Buckets, Prefixes: key.Prefixes,
		IsReadOnly: key.IsReadOnly, IsDeleteDenied: key.IsDeleteDenied, ExpiresUnixMilli: key.ExpiresUnixMilli,
	}) {
		return newError(http.StatusForbidden, "the console accepts only name, buckets, prefixes, read_only, no_delete and expires_unix_milli for a key; use `kavrel key create`")
	}
	return nil
}

func (s *Server) newConsole() *console.Console {
	var credentials []console.Credential
	for _, key := range s.config.RootKeys {
		credentials = append(credentials, console.Credential{AccessKey: key.ID, SecretKey: key.Secret})
	}
	c := console.New(s.config.Name, credentials, map[string]http.HandlerFunc{
		"GET /console/overview": s.serveOverview,
		"GET /console/history":  s.serveHistory,
		"POST /console/object":  s.serveLookup,
	})
	c.OnAuthentication, c.IsConfidential = s.auditAuthentication, isConfidential
	c.HandlePrivileged("POST /console/list", s.newBrowseHandler(s.listDirectory))
	c.HandlePrivileged("POST /console/describe", s.newBrowseHandler(s.describeObject))
	c.HandleSigned("GET /console/content", s.serveContent)
	return c
}

// newJSONHandler returns a handler that decodes the body for serve, and encodes its result.
func newJSONHandler[Request any](serve func(*http.Request, *Request, console.Session) (any, error)) console.PrivilegedHandler {
	return func(w http.ResponseWriter, r *http.Request, session console.Session) {
		request := new(Request)
		body, err := io.ReadAll(r.Body)
		if err == nil {
			err = json.Unmarshal(body, request)
		}
		if err != nil {
			writeError(w, newBadRequest("decode request: %v", err))
		} else if response, err := serve(r, request, session); err != nil {
			writeError(w, err)
		} else {
			writeJSON(w, http.StatusOK, response)
		}
	}
}

// isConfidential checks the node's own connection and, in case that is from a proxy, the page's origin.
func isConfidential(r *http.Request) bool {
	origin, err := url.Parse(r.Header.Get("Origin"))
	isPlainPage := err != nil || origin.Scheme == "http" && !IsLoopback(net.JoinHostPort(origin.Hostname(), ""))
	return (r.TLS != nil || IsLoopback(r.RemoteAddr)) && !isPlainPage
}

// signerKey is the context key of the ID of the root key on whose behalf an operation runs.
type signerKey struct{}

// CreateConsoleLink returns a link that logs one browser in to this node's console.
func (s *Server) CreateConsoleLink(ctx context.Context, _ *adminapi.Empty) (*adminapi.ConsoleLink, error) {
	accessKey, _ := ctx.Value(signerKey{}).(string)
	return &adminapi.ConsoleLink{Fragment: s.console.IssueLinkFragment(accessKey)}, nil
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
