package main

func listStartupGuards() []guard {
	const (
		lineagePath    = "internal/multiraft/lineage.go"
		divergencePath = "internal/multiraft/divergence.go"
		markerPath     = "internal/multiraft/marker.go"
		copyPath       = "internal/multiraft/copy.go"
		surveyPath     = "internal/multiraft/survey.go"
	)
	oldMarker := nameScenario("TestOldMarkerDoesNotValidateAnOldDisk")
	const obsoleteMembership = "TestRestoredVoterElectsNoLeaderInAnObsoleteMembership/"
	return []guard{
		{"I6", "a destroyed voter exposes an obsolete membership", surveyPath, "answer.RemovedGeneration >= voter.Generation()", "false",
			namePackageTest("multiraft", obsoleteMembership+"destroyed_replica")},
		{"I6", "a check that skips a voter awaits the placement's voters", surveyPath, "!s.isSkipped(voter.Node())", "true",
			namePackageTest("multiraft", obsoleteMembership+"removed_node")},
		{"I6", "a wiped voter's successor supplies the placement", surveyPath, "s.recordPlacement(received.answer.Placement)", "",
			namePackageTest("multiraft", obsoleteMembership+"wiped_node")},
		{"I6", "a peer confirms the lineage of a marker", surveyPath, "answer.Record == s.lineage.ID", "true", oldMarker},
		{"I6", "an unconfirmed replica overwrites no record", lineagePath, "state.isUnconfirmed || ", "", oldMarker},
		{"I6", "no peer adopts an unconfirmed lineage", "internal/multiraft/probe.go", "!lineage.isUnconfirmed", "true", oldMarker},
		{"I6", "a record changes by compare-and-swap", lineagePath, "record == expected &&", "expected != 0 &&",
			namePackageTest("multiraft", "TestPeerExposesAnOldMarkerDespiteADelayedRequest")},
		{"I6", "a restored replica updates its records", lineagePath, "answer.Lineage != 0 &&", "false &&",
			namePackageTest("multiraft", "TestRestoredVoterLearnsTheLineagesThatItForgot")},
		{"I6", "a copy of a marker matches no disk", markerPath, "inode == stat.Ino &&", "inode != 0 &&",
			namePackageTest("multiraft", "TestCopyOfAMarkerIsNotOriginal/new_file")},
		{"I6", "a start hears every reachable voter", "internal/multiraft/check.go", "result.hasPendingVoter &&", "false &&",
			namePackageTest("multiraft", "TestRestoredVotersElectNoLeaderBehindAReachableVoter")},
		{"I6", "no vote for a log behind an applied entry", "internal/multiraft/check.go", "g.committedEntry = result.committed", "",
			namePackageTest("multiraft", "TestRestoredVotersElectNoLeaderBehindAReachableVoter")},
		{"I6", "a successor without a map is awaited", surveyPath, "answer.Placement == nil &&", "false &&",
			namePackageTest("multiraft", obsoleteMembership+"wiped_node_without_a_map")},
		{"I6", "an acknowledgement beyond the log stops the group", divergencePath, "message.GetIndex() > g.storage.state.Last.Index", "false",
			namePackageTest("multiraft", "TestGroupStopsWhenAVoterHasEntriesThatItsLeaderLacks/0")},
		{"I6", "an acknowledgement of another entry stops the group", divergencePath, "return areDigestsDifferent(", "return false && areDigestsDifferent(",
			namePackageTest("multiraft", "TestGroupStopsWhenAVoterHasEntriesThatItsLeaderLacks/6")},
		{"I6", "a candidate's term is durable before it asks for votes", "internal/multiraft/ready.go", "message.GetType() == raftpb.MsgVote", "false",
			namePackageTest("multiraft", "TestCandidateRequestsNoVoteBeforeItsTermIsDurable")},
		{"I6", "a peer admits one process of a node", "internal/network/transport/holder.go", "if isEnforced && ", "if false && ",
			nameScenario("TestOldCopyOfAMovedNodeIsRefused")},
		{"I6", "the record of a holder is durable", "internal/multiraft/holder.go", "h.config.Endpoint.RestoreHolder(node, holder)", "",
			nameScenario("TestReplacedProcessElectsNoLeaderAfterItsPeerRestarts")},
		{"I6", "a replaced process loses its connections", "internal/network/transport/holder.go", "other.process.Load() == previous.Process", "other == nil",
			namePackageTest("network/transport", "TestSuccessorEndsTheCallsOfThePreviousHolder")},
		{"I6", "no gateway confirms a read with a replaced process", "internal/multiraft/term.go", " && len(g.restartedVoters) == 0", "",
			namePackageTest("multiraft", "TestLeaderConfirmsItsOwnReadsAfterAVoterChangesItsLineage")},
		{"I6", "a copy is rolled back beside an original", copyPath, "result.hasOriginalVoter = true", "",
			nameScenario("TestMajorityOfCopiesBesideAnOriginalNeedsARecovery/intact")},
		{"I6", "a copy trusts one original only in a group of two", copyPath, "len(s.membership.Voters) == 2", "true",
			nameScenario("TestMajorityOfCopiesBesideAnOriginalNeedsARecovery/intact")},
		{"P5", "copies of all voters need no recovery", "internal/multiraft/probe.go", "IsCopy: group.hasCopiedLog()", "IsCopy: group.getState() == StateCopied",
			nameScenario("TestClusterThatIsMovedByCopyingServes")},
		{"P5", "a copy claims its node ID only with enough answers", lineagePath, "if g.isTentative.Load() {", "if false {",
			nameScenario("TestCopyDoesNotEvictANodeThatOneMemberCannotReach")},
		{"P5", "a marker or token claims its node ID only with enough answers", "internal/multiraft/check.go", "result.isConfirmable ||", "true ||",
			nameScenario("TestReplacedPeerThatStartsWithAnOldDirectoryDoesNotEvictTheMovedNode")},
		{"I6", "a start consumes its token", markerPath, "drawLineageID()", "lineage.Token.Lineage",
			nameScenario("TestCopyOfACleanlyStoppedDiskStartsOnlyOnce")},
		{"I6", "a marker does not bypass a token", markerPath, "if lineage.ID == 0 || !isMatched {",
			"if lineage.ID == 0 && isMatched { lineage.ID, lineage.Token = lineage.Token.Lineage, token{} } else if !isMatched {",
			namePackageTest("multiraft", "TestOnlyTheHolderConfirmsAStartWithAToken")},
		{"I6", "a token needs its seal or the marker", markerPath, "lineage.Token.IsSealed", "lineage.Token.Lineage != 0",
			namePackageTest("multiraft", "TestTokenThatTheMarkerMissedIsNotUsable")},
		{"I6", "a token's holder has kept its lineage", surveyPath, "s.answers[holder].Lineage != lineage", "lineage == 0",
			namePackageTest("multiraft", "TestHolderThatMayHaveBeenRestoredConfirmsNoToken")},
	}
}
