package multiraft

import (
	"context"
	"slices"
	"sort"
)

// LogOutline identifies every entry of a log from the applied one on. It lists the applied entry, and then the last
// entry of each term that has unapplied entries. It is never empty.
type LogOutline []EntryID

// GetLogOutline returns the outline of the replica's log.
func (g *Group) GetLogOutline(ctx context.Context) (LogOutline, error) {
	if summary, isRunning := g.getSummary(); !isRunning && summary.leader != 0 && summary.last.Index == g.appliedIndex.Load() {
		return LogOutline{summary.last}, nil
	}
	return callInGroup(ctx, g, func() LogOutline {
		applied, outline := g.storage.applied, LogOutline{}
		getTerm := func(index uint64) uint64 {
			term, err := g.storage.Term(index)
			g.host.requireNoError(err)
			return term
		}
		for last := g.storage.state.Last; last.Index > applied.Index; {
			outline = append(outline, last)
			if last.Term == applied.Term {
				break
			}
			earlierCount := sort.Search(int(last.Index-applied.Index-1), func(offset int) bool { return getTerm(applied.Index+1+uint64(offset)) == last.Term })
			last.Index = applied.Index + uint64(earlierCount)
			last.Term = getTerm(last.Index)
		}
		outline = append(outline, applied)
		slices.Reverse(outline)
		return outline
	})
}

// appendEntry extends the outline with the next entry of the log, and ignores an applied one.
func (o LogOutline) appendEntry(entry EntryID) LogOutline {
	if entry.Index <= o.GetApplied().Index {
		return o
	}
	if len(o) > 1 && o.GetLast().Term == entry.Term {
		o = o[:len(o)-1]
	}
	return append(o, entry)
}

// GetApplied returns the last applied entry.
func (o LogOutline) GetApplied() EntryID { return o[0] }

// GetLast returns the end of the log.
func (o LogOutline) GetLast() EntryID { return o[len(o)-1] }

// ContainsCommitted reports whether the log or the state has committed, which another replica has applied.
func (o LogOutline) ContainsCommitted(committed EntryID) bool {
	if committed.Index < o.GetApplied().Index {
		return committed.Term <= o.GetApplied().Term
	}
	position := slices.IndexFunc(o, func(end EntryID) bool { return end.Index >= committed.Index })
	return position >= 0 && o[position].Term == committed.Term
}
