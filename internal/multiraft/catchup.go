package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// A leader reads the entries of a lagging follower beside the group's goroutine, so that its proposals do not wait for
// them. A node reads one page at a time, which leaves its other processors to requests when a resumed node needs every log.

// catchUpPageBytes bounds one read, and with it the append that the group's goroutine encodes.
const catchUpPageBytes = 64 << 10

// catchUpState belongs to the group's goroutine.
type catchUpState struct {
	// page is nil outside sendPage.
	page []*raftpb.Entry
	// lastEntry ends the latest page, or is the latest entry that Term has read. Each append to that follower needs its term.
	lastEntry EntryID
	// isReadDue means that a follower may be waiting for a page.
	isReadDue, isReading bool
}

// getPageFrom returns the entries from index on if they have been read, and otherwise nil.
func (c *catchUpState) getPageFrom(index uint64) []*raftpb.Entry {
	c.isReadDue = true
	if len(c.page) == 0 || index < c.page[0].GetIndex() {
		return nil
	}
	return c.page[min(index-c.page[0].GetIndex(), uint64(len(c.page))):]
}

// visitUnpausedFollowers passes each follower that can take an append, and the index of its next entry.
func (g *Group) visitUnpausedFollowers(visit func(follower, nextIndex uint64)) {
	if !g.status.Load().IsLeader {
		return
	}
	g.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if id != uint64(g.replica) && !progress.IsPaused() {
			visit(id, progress.Next)
		}
	})
}

// startCatchUpRead reads the next page of the follower that lags least, which a commit needs first.
func (g *Group) startCatchUpRead() {
	s := &g.storage
	if !s.catchUp.isReadDue || s.catchUp.isReading {
		return
	}
	low, high := uint64(0), s.applied.Index+1
	g.visitUnpausedFollowers(func(_, nextIndex uint64) {
		if s.isEvicted(nextIndex) {
			low = max(low, nextIndex)
		}
	})
	if s.catchUp.isReadDue = false; low == 0 {
		return
	}
	s.catchUp.isReading = true
	g.tasks.Go(func() {
		select {
		case <-g.ctx.Done():
			return
		case g.host.writer.readSlot <- struct{}{}:
		}
		defer func() { <-g.host.writer.readSlot }()
		var page []*raftpb.Entry
		byteCount := 0
		err := s.readEntries(low, high, func(entry *raftpb.Entry) bool {
			page, byteCount = append(page, entry), byteCount+len(entry.GetData())+entryOverheadBytes
			return byteCount < catchUpPageBytes
		})
		g.post(func() {
			s.catchUp.isReading, s.catchUp.isReadDue = false, true
			// A read fails too if the log has been truncated meanwhile.
			if s.isEvicted(low) {
				g.host.requireNoError(err)
				g.sendPage(page)
			}
		})
	})
}

// sendPage makes Raft send an append to each follower whose next entry is in page.
func (g *Group) sendPage(page []*raftpb.Entry) {
	c := &g.storage.catchUp
	c.page = page
	var followers []uint64
	g.visitUnpausedFollowers(func(follower, nextIndex uint64) {
		if len(c.getPageFrom(nextIndex)) > 0 {
			followers = append(followers, follower)
		}
	})
	for _, follower := range followers {
		// Without a context, this response confirms no read.
		_ = g.raft.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: new(follower), To: new(uint64(g.replica)), Term: new(g.storage.state.Term)})
	}
	c.page, c.lastEntry = nil, getEntryID(page[len(page)-1])
}
