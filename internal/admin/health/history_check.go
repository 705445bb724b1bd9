package health

import (
	"fmt"
	"net/http"
	"slices"

	"github.com/kavrel/kavrel/internal/admin/adminapi"
	"github.com/kavrel/kavrel/internal/model/cluster"
	"github.com/kavrel/kavrel/internal/replica"
)

func newConflictError(format string, values ...any) error {
	return &adminapi.Error{StatusCode: http.StatusConflict, Message: fmt.Sprintf(format, values...)}
}

// lacksLogOutline identifies a replica that did not read its log in time.
func lacksLogOutline(report *replica.Report) bool {
	return isInitialized(report) && len(report.LogOutline) == 0
}

// checkSurvivors returns an *adminapi.Error unless the survivors of all diverged groups are known to have one history.
// Only common nodes relate two groups, so the operator must supply what they leave open.
func (s *historySelection) checkSurvivors(groups []*Group, survivors map[cluster.GroupID]cluster.ReplicaID) error {
	var unrelatedGroups, nodeNames []string
	for _, group := range groups {
		survivor, isPlanned := survivors[group.ID]
		if !isPlanned || !group.isDiverged() || group.isOutdated() {
			continue
		}
		if silent := group.listMembers(lacksLogOutline); len(silent) > 0 {
			return newConflictError("group %s has diverged, and %s has not reported its history in time; repeat the command",
				group.ID, group.observation.getName(silent[0].Node()))
		}
		if err := s.checkNamedNodes(group, survivor); err != nil {
			return err
		}
		if !s.isSurvivorDetermined(group, survivor) {
			unrelatedGroups = append(unrelatedGroups, group.ID.String())
			for _, member := range group.listMembers(isInitialized) {
				nodeNames = append(nodeNames, group.observation.getName(member.Node()))
			}
		}
	}
	if len(unrelatedGroups) == 0 {
		return nil
	}
	slices.Sort(nodeNames)
	return newConflictError("the logs do not show which of the nodes %s have the history to keep in these diverged groups: %s; start any absent nodes, "+
		"or name the nodes with that history in --keep-history-of: after a restore, either all restored nodes or all that ran before it and were not restored",
		summarizeNames(slices.Compact(nodeNames)), summarizeNames(unrelatedGroups))
}

// isSurvivorDetermined reports whether survivor has the selected history, or the operator has named one that no member has.
func (s *historySelection) isSurvivorDetermined(group *Group, survivor cluster.ReplicaID) bool {
	if len(group.listMembers(isRecoverySource)) == 1 || len(s.listNamedMembers(group)) > 0 {
		return true
	}
	if majority, _ := group.splitHistories(); majority != nil {
		return s.majoritySides[group.ID] != 0
	}
	return s.getSide(survivor) > 0 ||
		len(s.namedNodes) > 0 && !slices.ContainsFunc(group.listMembers(isInitialized), func(member cluster.ReplicaID) bool { return s.getSide(member) >= 0 })
}

// checkNamedNodes returns an *adminapi.Error if the log of survivor lacks an entry that a named member of group has
// applied, or an interrupted recovery has selected a survivor whose log does not match that of a named one.
func (s *historySelection) checkNamedNodes(group *Group, survivor cluster.ReplicaID) error {
	named, getName := s.listNamedMembers(group), group.observation.getName
	for _, member := range named {
		switch isContained := group.hasEntriesOf(survivor, member); {
		case slices.Contains(named, survivor) && !isContained:
			return newConflictError("--keep-history-of names %s and %s, which have different histories in group %s",
				getName(survivor.Node()), getName(member.Node()), group.ID)
		case !slices.Contains(named, survivor) && (!isContained || !group.hasEntriesOf(member, survivor)):
			return newConflictError("--keep-history-of names %s, but an interrupted recovery has selected the history of %s in group %s",
				getName(member.Node()), getName(survivor.Node()), group.ID)
		}
	}
	return nil
}
