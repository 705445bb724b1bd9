package main

func listRecoveryGuards() []guard {
	return []guard{
		{"I6", "a node without the last recovery can only fetch the map",
			"internal/network/transport/recoveries.go", "(c.isForeign || isFormerMember)", "isFormerMember",
			namePackageTest("network/transport", "TestNodeWithAnotherRecoveryCanCallOnlyTheAllowedMethods")},
		{"I6", "a recovery ends the connections of the nodes that it removes",
			"internal/network/transport/recoveries.go", "(c.isForeign || isFormerMember)", "(c.isForeign || isFormerMember && false)",
			namePackageTest("network/transport", "TestRecoveryEndsOnlyTheConnectionsOfFormerMembers")},
		{"I6", "an exclusion outlasts a restart",
			"internal/control/local.go", "n.exclusion.Store(&exclusion)", "_ = exclusion", nameScenario("TestRemovedVotersStayExcludedAfterARestart")},
		{"I6", "a recovered cluster does not yield to another recovery",
			"internal/control/exclusion.go", "!next.HasRecovery(current.RecoveryID) || ", "", nameScenario("TestSecondRecoveryOnExcludedNodesDoesNotStopTheFirst")},
		{"I6", "the hash of a map depends on its change",
			"internal/control/chain.go", "hash.Write(cause)", "_ = cause", namePackageTest("control", "TestBranchesOfOneTermAreAFork")},
	}
}
