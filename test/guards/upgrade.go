package main

func listUpgradeGuards() []guard {
	laterVersion := namePackageTest("model/object", "TestEntryOfALaterVersionStopsEveryEarlierRelease")
	return []guard{
		{"I11", "apply stops at an unknown version",
			"internal/model/object/entry.go", "version > cluster.SupportedVersion", "false", laterVersion},
		{"I11", "the first release cannot decode a later entry",
			"internal/model/object/entry.go", "version > cluster.Version1", "false", laterVersion},
		{"I11", "only an entry of version 2 changes what apply does",
			"internal/shard/machine.go", "command.Version > max(t.state.Version, cluster.Version1)", "command.Version = cluster.Version2; true",
			namePackageTest("shard", "TestReleasedEntriesGiveTheRowsOfTheirRelease")},
		{"I11", "a member of an earlier release cannot connect",
			"internal/network/transport/handshake.go", "supported < clusterMap.ClusterVersion", "false",
			namePackageTest("network/transport", "TestMemberOfAnEarlierReleaseIsIncompatibleOnceTheVersionRises")},
		{"I11", "no obsolete release connects",
			"internal/network/transport/handshake.go", "supported < cluster.MinServingVersion", "false",
			namePackageTest("network/transport", "TestObsoleteReleaseIsIncompatibleAtItsOwnVersion")},
		{"I11", "an obsolete version stays while an earlier release answers",
			"internal/control/upgrade.go", "if answer.isObsolete", "if false && answer.isObsolete", namePackageTest("control", "TestObsoleteVersionStaysWhileAnEarlierReleaseAnswers")},
		{"I10", "an attempt from before the end of an obsolete version is refused",
			"internal/s3/s3api/fence.go", "r.signedTime.Before(fence)", "false", namePackageTest("s3/s3api", "TestAttemptFromBeforeTheCallFenceIsRefused")},
		{"I11", "a shard of version 4 records no update term",
			"internal/shard/put.go", "t.state.Version >= cluster.Version5 {\n\t\trow.Updates", "true {\n\t\trow.Updates", namePackageTest("shard", "TestReleasedEntriesGiveTheRowsOfTheirRelease")},
		{"I11", "a delete of version 4 reads the history",
			"internal/shard/version.go", " && t.state.Version >= cluster.Version5", "", namePackageTest("shard", "TestUnversionedDeleteOfVersion4FindsTheHistoryOfAForgottenMode")},
		{"I11", "a shard of version 1 writes no usage row",
			"internal/shard/usage.go", "t.state.Version >= cluster.Version2 && ", "", namePackageTest("shard", "TestReleasedEntriesGiveTheRowsOfTheirRelease")},
		{"I11", "an upgraded shard counts a write before its cursor, and none after it",
			"internal/shard/usage.go", "<= t.state.UsageCursor", "> t.state.UsageCursor", namePackageTest("shard", "TestUsageOfAnUpgradedShardBecomesExactUnderWrites")},
	}
}
