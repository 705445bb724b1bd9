package multiraft

import (
	"encoding/binary"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/kavrel/kavrel/internal/base/async"
	"github.com/kavrel/kavrel/internal/model/cluster"
)

const (
	raftMethod  = "raft"
	groupIDSize = 4
	// heartbeatContextSize is the only non-zero length that the Raft library decodes without a panic.
	heartbeatContextSize = 8
)

// envelope is a Raft message and the group that it belongs to.
type envelope struct {
	group   cluster.GroupID
	message *raftpb.Message
}

func (e envelope) appendTo(payload []byte) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(binary.BigEndian.AppendUint32(payload, uint32(e.group)), e.message)
}

// parseEnvelope decodes payload and rejects the messages that a correct peer never sends in one.
func parseEnvelope(payload []byte) (envelope, error) {
	if len(payload) < groupIDSize {
		return envelope{}, fmt.Errorf("raft message of %d bytes has no group ID", len(payload))
	}
	message := &raftpb.Message{}
	if err := proto.Unmarshal(payload[groupIDSize:], message); err != nil {
		return envelope{}, fmt.Errorf("decode raft message: %w", err)
	}
	return envelope{cluster.GroupID(binary.BigEndian.Uint32(payload)), message}, validateMessage(message)
}

func validateMessage(message *raftpb.Message) error {
	switch kind := message.GetType(); kind {
	case raftpb.MsgApp:
		for offset, entry := range message.GetEntries() {
			if expected := message.GetIndex() + uint64(offset) + 1; entry.GetIndex() != expected {
				return fmt.Errorf("appended entry has index %d, expected %d", entry.GetIndex(), expected)
			}
		}
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		if size := len(message.GetContext()); size != 0 && size != heartbeatContextSize {
			return fmt.Errorf("heartbeat context has %d bytes, expected %d", size, heartbeatContextSize)
		}
	case raftpb.MsgReadIndex, raftpb.MsgReadIndexResp:
		if len(message.GetEntries()) != 1 {
			return fmt.Errorf("%s has %d entries, expected 1", kind, len(message.GetEntries()))
		}
	case raftpb.MsgAppResp, raftpb.MsgVote, raftpb.MsgVoteResp, raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgTimeoutNow:
	default:
		return fmt.Errorf("unexpected raft message type %s", kind)
	}
	if (message.GetTerm() == 0) != (message.GetType() == raftpb.MsgReadIndex) {
		return fmt.Errorf("%s has term %d", message.GetType(), message.GetTerm())
	}
	if raft.IsLocalMsgTarget(message.GetFrom()) {
		return errors.New("raft message names a local thread as its sender")
	}
	return nil
}

// receiveMessage runs on a connection's read goroutine. A message for another replica ID never reaches Raft.
func (h *Host) receiveMessage(from cluster.NodeID, payload []byte) {
	received, err := parseEnvelope(payload)
	if err != nil {
		h.config.Logger.Warn("dropped a raft message", "from", from, "error", err)
		return
	}
	target := cluster.ReplicaID(received.message.GetTo())
	if target.Node() != h.node || cluster.ReplicaID(received.message.GetFrom()).Node() != from || h.hasRefusedEntry(received) {
		return
	}
	if group := h.GetGroup(received.group); group != nil && group.replica == target {
		group.deliver(received.message)
	} else if isLeaderMessage(received.message) {
		async.TrySend(h.creations, received)
	}
}

// send encodes message into scratch, queues it and returns scratch for reuse. Raft tolerates a dropped message.
func (h *Host) send(group cluster.GroupID, message *raftpb.Message, scratch []byte) (_ []byte, isQueued bool) {
	payload, err := envelope{group, message}.appendTo(scratch[:0])
	h.requireNoError(err)
	isQueued = h.config.Endpoint.Send(cluster.ReplicaID(message.GetTo()).Node(), raftMethod, payload)
	if cap(payload) > 64<<10 {
		return nil, isQueued
	}
	return payload, isQueued
}
