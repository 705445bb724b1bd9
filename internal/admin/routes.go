package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/pprof"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/console"
	"github.com/kavrel/kavrel/internal/base/audit"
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
	addRoute(r, adminapi.CreateConsoleLink, s.CreateConsoleLink, kindSecretRead)
	addRoute(r, adminapi.ListWaitingNodes, s.ListWaitingNodes, kindRead)
	addRoute(r, adminapi.InitCluster, s.InitCluster, kindLongChange)
	addRoute(r, adminapi.Export, s.Export, kindSecretRead)
	addRoute(r, adminapi.ExportDiscarded, s.ExportDiscarded, kindSecretRead)
	addRoute(r, adminapi.Import, s.Import, kindChange)
	addRoute(r, adminapi.ResumeOrphanDeletion, s.recovery.ResumeOrphanDeletion, kindChange)
	addRoute(r, adminapi.Recover, s.recovery.Recover, kindLongChange)
	addRoute(r, adminapi.StartErasure, s.StartErasure, kindChange)
	addRoute(r, adminapi.PollErasure, s.PollErasure, kindRead)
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
	addRoute(r, adminapi.ListShards, s.ListShards, kindRead)
	addRoute(r, adminapi.SplitShard, s.SplitShard, kindChange)
	addRoute(r, adminapi.GetSplit, s.GetSplit, kindRead)
	addRoute(r, adminapi.LocateObject, s.LocateObject, kindLongRead)
	addRoute(r, adminapi.ListDamage, s.ListDamage, kindLongRead)
	addRoute(r, adminapi.WriteOff, s.WriteOff, kindLongChange)
	addRoute(r, adminapi.ListUnprovenLogs, s.ListUnprovenLogs, kindRead)
	addRoute(r, adminapi.ListUnprovenWrites, s.ListUnprovenWrites, kindRead)
	addRoute(r, adminapi.DiscardUnprovenLog, s.DiscardUnprovenLog, kindChange)
	addRoute(r, adminapi.CreateBucket, s.CreateBucket, kindChange)
	addRoute(r, adminapi.DeleteBucket, s.DeleteBucket, kindChange)
	addRoute(r, adminapi.ListBuckets, s.ListBuckets, kindRead)
	addRoute(r, adminapi.SetQuota, s.SetQuota, kindLongChange)
	addRoute(r, adminapi.GetUsage, s.GetUsage, kindLongRead)
	addRoute(r, adminapi.ListOrphanedBuckets, s.ListOrphanedBuckets, kindRead)
	addRoute(r, adminapi.PurgeBucket, s.PurgeBucket, kindLongChange)
	addRoute(r, adminapi.CreateKey, s.CreateKey, kindChange)
	addRoute(r, adminapi.ListKeys, s.ListKeys, kindRead)
	addRoute(r, adminapi.RevokeKey, s.RevokeKey, kindChange)
	addRoute(r, adminapi.AddWebhook, s.AddWebhook, kindChange)
	addRoute(r, adminapi.ListWebhooks, s.ListWebhooks, kindRead)
	addRoute(r, adminapi.RemoveWebhook, s.RemoveWebhook, kindChange)
	addRoute(r, adminapi.AddReplication, s.AddReplication, kindChange)
	addRoute(r, adminapi.GetReplication, s.GetReplication, kindRead)
	addRoute(r, adminapi.WaitReplication, s.WaitReplication, kindRead)
	addRoute(r, adminapi.ResyncReplication, s.ResyncReplication, kindChange)
	addRoute(r, adminapi.ListExtraVersions, s.ListExtraVersions, kindRead)
	addRoute(r, adminapi.RemoveReplication, s.RemoveReplication, kindChange)
	addRoute(r, adminapi.AddRemote, s.AddRemote, kindChange)
	addRoute(r, adminapi.ListRemotes, s.ListRemotes, kindRead)
	addRoute(r, adminapi.RemoveRemote, s.RemoveRemote, kindChange)
	addRoute(r, adminapi.ApproveSource, s.ApproveSource, kindChange)
	addRoute(r, adminapi.PromoteBucket, s.PromoteBucket, kindChange)
	addRoute(r, adminapi.DemoteBucket, s.DemoteBucket, kindChange)
	addRoute(r, adminapi.SetUndeletePeriod, s.SetUndeletePeriod, kindChange)
	addRoute(r, adminapi.UndeleteVersions, s.UndeleteVersions, kindLongChange)
	addRoute(r, adminapi.PrepareImport, s.PrepareImport, kindChange)
	addRoute(r, adminapi.ImportPage, s.ImportPage, kindLongChange)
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
	// kindSecretRead is a kindRead that is logged, because its response has credentials.
	kindSecretRead
)

func (k routeKind) isChange() bool { return k == kindChange || k == kindLongChange }

func addRoute[Request, Response any](r router, operation adminapi.Operation[Request, Response],
	method func(context.Context, *Request) (*Response, error), kind routeKind) {
	execute := func(httpRequest *http.Request, accessKey string, request *Request) (*Response, error) {
		ctx := context.WithValue(httpRequest.Context(), signerKey{}, accessKey)
		if kind != kindLongRead && kind != kindLongChange {
			var cancel context.CancelFunc
			ctx, cancel = context.WithTimeout(ctx, operationTimeout)
			defer cancel()
		}
		response, err := method(ctx, request)
		if errors.Is(err, control.ErrUnavailable) {
			err = r.server.explainControlOutage(httpRequest.Context(), err)
		}
		if kind.isChange() || kind == kindSecretRead {
			r.server.logChange(httpRequest, accessKey, request, response, err)
		}
		return response, err
	}
	if slices.Contains(consoleOperationPaths, operation.Path) {
		r.server.console.HandlePrivileged("POST /console/"+strings.TrimPrefix(operation.Path, adminapi.PathPrefix),
			newJSONHandler(func(httpRequest *http.Request, request *Request, session console.Session) (any, error) {
				if err := checkConsoleRequest(request); err != nil {
					r.server.auditAuthentication(httpRequest, false)
					return nil, err
				}
				return execute(httpRequest, session.AccessKey, request)
			}))
	}
	run := func(w http.ResponseWriter, httpRequest *http.Request) ([]byte, error) {
		body, rootKey, err := r.server.readSignedBody(w, httpRequest)
		if err == nil && kind.isChange() {
			// A client's first attempt has no nonce. Any other that is refused may be a replay.
			if err = r.server.nonces.consumeNonce(httpRequest); err != nil && httpRequest.URL.Query().Has(adminapi.NonceParameter) {
				r.server.auditRequest(httpRequest, audit.Record{AccessKeyID: rootKey.ID, Status: http.StatusPreconditionRequired, ErrorCode: "InvalidNonce"})
			}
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
		response, err := execute(httpRequest, rootKey.ID, request)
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
		s.auditAuthentication(r, false)
		return nil, nil, newError(http.StatusForbidden, "access denied: %v", err)
	}
	if body, err = io.ReadAll(http.MaxBytesReader(w, r.Body, maxRequestBytes)); err != nil {
		return nil, nil, newError(http.StatusBadRequest, "read request body: %v", err)
	}
	if sigv4.HashPayload(body) != payloadHash {
		s.auditAuthentication(r, false)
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
