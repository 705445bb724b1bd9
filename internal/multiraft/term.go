package multiraft

// TermView is what a replica contributes to a read that its caller confirms.
//
// A read of a replica's state is linearizable if that replica's view has IsLeading before the read, and if it and
// enough other voters for a quorum of its membership each return the same Term after the read was requested.
// No later term can then have committed an entry before the request. This is the argument of ReadIndex, with the
// acknowledgements collected by the reader. It covers what leaders have applied, which includes every result of
// Propose.
type TermView struct {
	// Term is zero during an election and during the start-up check. The replica has sent no vote for a later term.
	Term uint64
	// IsLeading means that the replica leads in Term and has applied an entry of Term, and that no voter
	// may have two processes.
	IsLeading bool
}

// GetTermView returns the replica's view without blocking.
func (g *Group) GetTermView() TermView {
	if view := g.termView.Load(); view != nil {
		return *view
	}
	return TermView{}
}

// publishTerm runs after a Ready is handled. Whatever changes the term calls withdrawTerm first.
func (g *Group) publishTerm() {
	var view TermView
	if status := g.status.Load(); status.Leader != 0 && g.check == nil {
		term := g.storage.state.Term
		view = TermView{Term: term, IsLeading: status.IsLeader && g.storage.applied.Term == term && len(g.restartedVoters) == 0}
	}
	if view != g.GetTermView() {
		g.termView.Store(new(view))
	}
}

func (g *Group) withdrawTerm() { g.termView.Store(nil) }
