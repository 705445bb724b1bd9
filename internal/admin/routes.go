package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/model/object"
	"github.com/kavrel/kavrel/internal/s3/sigv4"
)

const (
	// maxRequestBytes admits the export of a large cluster.
	maxRequestBytes = 1 << 30
	// operationTimeout bounds the operations that are expected to be short.
	operationTimeout     = 30 * time.Second
	maxConcurrentScrapes = 4
)

func (s *Server) buildRoutes() http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(s.config.Registry, promhttp.HandlerOpts{
		ErrorHandling: promhttp.ContinueOnError, MaxRequestsInFlight: maxConcurrentScrapes,
	}))
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("GET /readyz", s.serveReadiness)
	s.addProfileRoutes(mux)

	s.console = s.newConsole()
	mux.Handle("/", s.console)
	mux.HandleFunc(adminapi.PathPrefix, func(w http.ResponseWriter, r *http.Request) {
		writeError(w, newError(http.StatusNotFound, "release %s has no operation %s %q; use the kavrel command of that release", s.release, r.Method, r.URL.Path))
	})

	r := router{s, mux}
	addRoute(r, adminapi.GetStatus, s.GetStatus, kindRead)
	addRoute(r, adminapi.WaitHealed, s.WaitHealed, kindRead)
	addRoute(r, adminapi.CreateConsoleLink, s.CreateConsoleLink, kindRead)
	addRoute(r, adminapi.ListWaitingNodes, s.ListWaitingNodes, kindRead)
	addRoute(r, adminapi.InitCluster, s.InitCluster, kindLongChange)
	addRoute(r, adminapi.Export, s.Export, kindRead)
	addRoute(r, adminapi.ExportDiscarded, s.ExportDiscarded, kindRead)
	addRoute(r, adminapi.Import, s.Import, kindChange)
	addRoute(r, adminapi.ResumeOrphanDeletion, s.recovery.ResumeOrphanDeletion, kindChange)
	addRoute(r, adminapi.Recover, s.recovery.Recover, kindLongChange)
	addRoute(r, adminapi.StartVerify, s.StartVerify, kindRead)
	addRoute(r, adminapi.ContinueVerify, s.ContinueVerify, kindLongRead)
	addRoute(r, adminapi.PreviewDrain, s.PreviewDrain, kindRead)
	addRoute(r, adminapi.SetDraining, s.SetDraining, kindChange)
	addRoute(r, adminapi.GetDrainProgress, s.GetDrainProgress, kindRead)
	addRoute(r, adminapi.SetMaintenance, s.SetMaintenance, kindChange)
	addRoute(r, adminapi.RemoveNode, s.RemoveNode, kindChange)
	addRoute(r, adminapi.CheckStop, s.CheckStop, kindRead)
	addRoute(r, adminapi.SkipNode, s.SkipNode, kindChange)
	addRoute(r, adminapi.DrainDisk, s.DrainDisk, kindLongChange)
	addRoute(r, adminapi.LocateObject, s.LocateObject, kindLongRead)
	addRoute(r, adminapi.ListDamage, s.ListDamage, kindLongRead)
	addRoute(r, adminapi.WriteOff, s.WriteOff, kindLongChange)
	addRoute(r, adminapi.ListUnprovenLogs, s.ListUnprovenLogs, kindRead)
	addRoute(r, adminapi.ListUnprovenWrites, s.ListUnprovenWrites, kindRead)
	addRoute(r, adminapi.DiscardUnprovenLog, s.DiscardUnprovenLog, kindChange)
	addRoute(r, adminapi.CreateBucket, s.CreateBucket, kindChange)
	addRoute(r, adminapi.ListBuckets, s.ListBuckets, kindRead)
	addRoute(r, adminapi.ListOrphanedBuckets, s.ListOrphanedBuckets, kindRead)
	addRoute(r, adminapi.PurgeBucket, s.PurgeBucket, kindLongChange)
	addRoute(r, adminapi.CreateKey, s.CreateKey, kindChange)
	addRoute(r, adminapi.ListKeys, s.ListKeys, kindRead)
	addRoute(r, adminapi.RevokeKey, s.RevokeKey, kindChange)
	addRoute(r, adminapi.GetSettings, s.GetSettings, kindRead)
	addRoute(r, adminapi.UpdateSettings, s.UpdateSettings, kindChange)
	return mux
}

func (s *Server) addProfileRoutes(mux *http.ServeMux) {
	for name, handler := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
		mux.HandleFunc(adminapi.ProfilePathPrefix+name, func(w http.ResponseWriter, r *http.Request) {
			if _, _, err := s.readSignedBody(w, r); err != nil {
				writeError(w, err)
				return
			}
			handler(w, r)
		})
	}
}

type router struct {
	server *Server
	mux    *http.ServeMux
}

// routeKind says whether an operation is a change, which needs a nonce and is logged,
// and whether it may outlast operationTimeout.
type routeKind uint8

const (
	kindRead routeKind = iota
	kindChange
	kindLongRead
	kindLongChange
)

func (k routeKind) isChange() bool { return k == kindChange || k == kindLongChange }

func addRoute[Request, Response any](r router, operation adminapi.Operation[Request, Response],
	method func(context.Context, *Request) (*Response, error), kind routeKind) {
	run := func(w http.ResponseWriter, httpRequest *http.Request) ([]byte, error) {
		body, rootKey, err := r.server.readSignedBody(w, httpRequest)
		if err == nil && kind.isChange() {
			err = r.server.nonces.consumeNonce(httpRequest)
		}
		if err != nil {
			return nil, err
		}
		request := new(Request)
		if body, err = operation.Decrypt(rootKey.Secret, body); err == nil {
			err = json.Unmarshal(body, request)
		}
		if err != nil {
			return nil, newError(http.StatusBadRequest, "decode request: %v", err)
		}
		ctx := httpRequest.Context()
		if kind == kindRead || kind == kindChange {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, operationTimeout)
			defer cancel()
		}
		response, err := method(ctx, request)
		if kind.isChange() {
			r.server.logChange(httpRequest, rootKey.ID, request, response, err)
		}
		if err == nil {
			body, err = json.Marshal(response)
		}
		if err != nil {
			return nil, err
		}
		return operation.Encrypt(rootKey.Secret, body)
	}
	r.mux.HandleFunc("POST "+operation.Path, func(w http.ResponseWriter, httpRequest *http.Request) {
		body, err := run(w, httpRequest)
		if err != nil {
			writeError(w, err)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		if operation.IsConfidential() {
			w.Header().Set("Content-Type", "application/octet-stream")
		}
		_, _ = w.Write(body) // It fails only if the client has disconnected.
	})
}

// readSignedBody returns the body of a request whose headers and body a root key has signed, and that key.
// It checks the signature first, so that an unauthenticated client cannot make the node buffer a body.
func (s *Server) readSignedBody(w http.ResponseWriter, r *http.Request) (body []byte, rootKey *cluster.AccessKey, err error) {
	payloadHash, rootKey, err := s.verifySignature(r)
	if err != nil {
		return nil, nil, newError(http.StatusForbidden, "access denied: %v", err)
	}
	if body, err = io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequestBytes)); err != nil {
		return nil, nil, newError(http.StatusBadRequest, "read request body: %v", err)
	}
	if sigv4.HashPayload(body) != payloadHash {
		return nil, nil, newError(http.StatusForbidden, "access denied: the signature does not cover the request body")
	}
	return body, rootKey, nil
}

func (s *Server) verifySignature(r *http.Request) (payloadHash string, rootKey *cluster.AccessKey, err error) {
	query, err := sigv4.ParseQuery(nil, r.URL.RawQuery)
	if err != nil {
		return "", nil, err
	}
	authorization, err := sigv4.Parse(r, query)
	if err != nil {
		return "", nil, err
	}
	for _, key := range s.config.RootKeys {
		if key.ID != authorization.AccessKeyID {
			continue
		}
		var mismatch *sigv4.MismatchError
		if err := s.verifier.Verify(r, query, &authorization, key.Secret, s.config.Clock.Now()); !errors.As(err, &mismatch) {
			return authorization.PayloadHash, &key, err
		}
	}
	return "", nil, errors.New("KAVREL_ACCESS_KEY and KAVREL_SECRET_KEY are not this node's root key")
}

func newError(statusCode int, format string, values ...any) error {
	return &adminapi.Error{StatusCode: statusCode, Message: fmt.Sprintf(format, values...)}
}

// writeError adds the operator's next step to the errors of the control group.
func writeError(w http.ResponseWriter, err error) {
	statusCode, advice := http.StatusInternalServerError, ""
	var refusal *adminapi.Error
	var objectError *object.Error
	var code control.Code
	var nonce string
	switch {
	case errors.As(err, &refusal):
		statusCode, nonce = refusal.StatusCode, refusal.Nonce
	case errors.As(err, &objectError):
		statusCode = http.StatusBadRequest
	case errors.Is(err, control.ErrNotInitialized):
		statusCode, advice = http.StatusServiceUnavailable, "; run `kavrel cluster init`, or ask another node"
	case errors.Is(err, control.ErrUnavailable), errors.Is(err, context.DeadlineExceeded), errors.Is(err, context.Canceled):
		statusCode, advice = http.StatusServiceUnavailable, "; a change may still take effect, so check `kavrel status` and repeat the command"
	case errors.Is(err, control.ErrNoSpace):
		statusCode, advice = http.StatusInsufficientStorage, "; delete objects or add capacity"
	case errors.As(err, &code):
		statusCode, advice = http.StatusConflict, map[control.Code]string{
			control.ErrNoSuchNode:   "; `kavrel node list` shows the names",
			control.ErrNoSuchKey:    "; `kavrel key list` shows the keys",
			control.ErrUnsupported:  "; upgrade every node, and run `kavrel config set hold-upgrade false`",
			control.ErrNoSuchBucket: "; `kavrel bucket list` shows the names",
		}[code]
	}
	writeJSON(w, statusCode, adminapi.Error{Message: err.Error() + advice, Nonce: nonce})
}

func writeJSON(w http.ResponseWriter, statusCode int, document any) {
	w.Header().Set("Content-Type", "application/json")
	w.WriteHeader(statusCode)
	_ = json.NewEncoder(w).Encode(document) // It fails only if the client has disconnected.
}
