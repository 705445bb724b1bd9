// Package recovery makes the groups that have lost their majority serve again. It executes the plans of package health.
package recovery

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"sync"
	"time"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/admin/health"
	"github.com/kavrel/kavrel/internal/admin/observer"
	"github.com/kavrel/kavrel/internal/control"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/multiraft"
	"github.com/kavrel/kavrel/internal/network/peer"
	"github.com/kavrel/kavrel/internal/network/transport"
)

const (
	// operationTimeout bounds each step that is expected to be short.
	operationTimeout = 30 * time.Second
	pollInterval     = 25 * time.Millisecond
)

// Config configures New.
type Config struct {
	// Name is the node's name.
	Name     string
	Endpoint *peer.Endpoint
	Control  *control.Agent
	Clock    cluster.Clock
	// Host is nil on a gateway-only node.
	Host *multiraft.Host
	// WaitForFormerReplicas returns nil once Host lists the replicas in every quarantined metadata directory.
	WaitForFormerReplicas func(context.Context) error
	// ResumeBucketOperation finishes the operation that a bucket's record has in progress.
	ResumeBucketOperation func(context.Context, *cluster.Bucket) error
	// CountObjects returns the number of objects of each bucket, and whether some shards did not answer.
	CountObjects func(context.Context, *health.Observation) (counts map[cluster.BucketID]int64, isPartial bool)
	Logger       *slog.Logger
}

// Service runs a recovery for the whole cluster, and this node's steps of any recovery.
type Service struct {
	config   Config
	observer *observer.Observer
	// recreatedGroups has the ID of each group for which handleRecreate is running.
	recreatedGroups sync.Map
}

// New registers the peer methods. Call it before the endpoint starts.
func New(config Config) *Service {
	s := &Service{config: config, observer: &observer.Observer{Endpoint: config.Endpoint, Control: config.Control, Clock: config.Clock}}
	markSourceMethod.Handle(config.Endpoint, s.handleMarkSource)
	stopControlMethod.Handle(config.Endpoint, s.handleStopControl)
	forceMethod.Handle(config.Endpoint, s.handleForce)
	recreateMethod.Handle(config.Endpoint, s.handleRecreate)
	recoverControlMethod.Handle(config.Endpoint, s.handleRecoverControl)
	listQuarantinedMethod.Handle(config.Endpoint, s.handleListQuarantined)
	quarantineMethod.Handle(config.Endpoint, s.handleQuarantine)
	return s
}

// The steps that run on the node concerned.
var (
	markSourceMethod     = peer.Method[forceRequest, peer.Empty]{Name: "admin.mark-source", Class: transport.ClassMetadata}
	stopControlMethod    = peer.Method[stopRequest, peer.Empty]{Name: "admin.stop-control", Class: transport.ClassMetadata}
	forceMethod          = peer.Method[forceRequest, peer.Empty]{Name: "admin.force", Class: transport.ClassMetadata}
	recreateMethod       = peer.Method[forceRequest, peer.Empty]{Name: "admin.recreate", Class: transport.ClassMetadata}
	recoverControlMethod = peer.Method[controlRecoveryRequest, peer.Empty]{Name: "admin.recover-control", Class: transport.ClassMetadata}
)

var errStoresNothing = errors.New("node is gateway-only and stores nothing")

type forceRequest struct {
	Group cluster.GroupID   `cbor:"1,keyasint,omitempty"`
	Voter cluster.ReplicaID `cbor:"2,keyasint,omitempty"`
	// Survivors are the members that Voter was chosen from.
	Survivors []cluster.ReplicaID `cbor:"3,keyasint,omitempty"`
	// Source, if not nil, supplies the log of a forced voter, or the log and the state of a recreated one.
	Source *multiraft.QuarantinedReplica `cbor:"4,keyasint,omitempty"`
	// Floor is for a forced voter. Earlier releases skip it.
	Floor multiraft.RecoveryFloor `cbor:"5,keyasint,omitzero"`
	// AcceptsWrongRows means that the plan has named the forced voter's rows as wrong. Any other voter keeps its digest,
	// so its first snapshot checks its rows.
	AcceptsWrongRows bool `cbor:"140,keyasint,omitempty" since:"4"`
}

// stopRequest names the history whose control group is to stop.
type stopRequest struct {
	RecoveryID cluster.RecoveryID `cbor:"1,keyasint,omitempty"`
	Member     cluster.ReplicaID  `cbor:"2,keyasint,omitempty"`
}

type controlRecoveryRequest struct {
	Recovery control.Recovery `cbor:"1,keyasint"`
	// LogSource, if not nil, supplies the entries that the node's replica has not applied.
	LogSource *multiraft.QuarantinedReplica `cbor:"2,keyasint,omitempty"`
}

func newBadRequest(format string, values ...any) error {
	return &adminapi.Error{StatusCode: http.StatusBadRequest, Message: fmt.Sprintf(format, values...)}
}
