// Package faults records a client history on a local cluster under a seeded schedule of process and disk faults.
package faults

import (
	"fmt"
	"math/rand/v2"
	"time"
)

const (
	minFaultDuration = 100 * time.Millisecond
	// maxFaultDuration exceeds an election timeout, so that a paused leader is replaced.
	maxFaultDuration = 4 * time.Second
)

// Kind is a type of fault.
type Kind string

// Kinds of fault. Each is undone or repaired before the next begins.
const (
	// KindKill kills one node and restarts it after the fault's duration.
	KindKill Kind = "kill"
	// KindKillAll kills every node simultaneously and restarts them.
	KindKillAll Kind = "kill-all"
	// KindPause suspends one node for the fault's duration.
	KindPause Kind = "pause"
	// KindWipe kills one node and restarts it with an empty data directory after the fault's duration.
	KindWipe Kind = "wipe"
	// KindWipeZone is KindWipe for all nodes of one zone.
	KindWipeZone Kind = "wipe-zone"
	// KindRestore copies one node's data directory, and restarts the node from that copy after the fault's duration.
	KindRestore Kind = "restore"
	// KindRot inverts bytes in the bodies of one running node.
	KindRot Kind = "rot"
)

// Fault is one entry of a schedule.
type Fault struct {
	Kind     Kind          `json:"kind"`
	Node     int           `json:"node"`
	Duration time.Duration `json:"duration_ns"`
	// IsReboot makes a restart lose the runtime directory too.
	IsReboot bool `json:"reboot,omitempty"`
	// Delay is the time without faults that precedes this one.
	Delay time.Duration `json:"delay_ns"`
	// Seed selects the bytes that KindRot inverts.
	Seed uint64 `json:"seed"`
}

func (f Fault) String() string {
	return fmt.Sprintf("%s, node%d, %s, reboot %t", f.Kind, f.Node, f.Duration.Round(time.Millisecond), f.IsReboot)
}

// losesData reports whether the fault destroys copies. The promises tolerate that only in a healed cluster.
func (f Fault) losesData() bool {
	return f.Kind == KindWipe || f.Kind == KindWipeZone || f.Kind == KindRestore || f.Kind == KindRot
}

// schedule is an endless sequence of faults that depends only on its parameters.
type schedule struct {
	random    *rand.Rand
	kinds     []Kind
	nodeCount int
	meanDelay time.Duration
	// pendingKinds is the rest of a permutation of kinds, so that a short run still has each kind.
	pendingKinds []int
}

func (s *schedule) drawFault() Fault {
	if len(s.pendingKinds) == 0 {
		s.pendingKinds = s.random.Perm(len(s.kinds))
	}
	kind := s.kinds[s.pendingKinds[0]]
	s.pendingKinds = s.pendingKinds[1:]
	return Fault{
		Kind:     kind,
		Node:     s.random.IntN(s.nodeCount),
		Duration: minFaultDuration + time.Duration(s.random.Int64N(int64(maxFaultDuration-minFaultDuration))),
		IsReboot: s.random.IntN(2) == 0,
		Delay:    time.Duration((0.5 + s.random.Float64()) * float64(s.meanDelay)),
		Seed:     s.random.Uint64(),
	}
}
