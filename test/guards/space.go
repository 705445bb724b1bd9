package main

func listSpaceGuards() []guard {
	return []guard{
		{"I5", "an audit frees nothing unless it has found every copy that the segment's row counts",
			"internal/storage/chunkstore/audit.go", "int64(len(audit.liveRows)) != row.getCopyCount()", "false",
			namePackageTest("storage/chunkstore", "TestAuditKeepsABodyWhoseIndexRowWasLost")},
		{"P2", "a read repeats if its copy was moved and punched meanwhile",
			"internal/storage/chunkstore/reclaim.go", "v.punchRoundCount.Add(1)", "",
			namePackageTest("storage/chunkstore", "TestReadThatAMoveOvertakesReturnsTheNewCopy")},
		{"P5", "a node asks the unknown nodes that contact it for the map",
			"internal/control/distribution.go", "len(addresses) == 0", "len(addresses) >= 0",
			nameScenario("TestNodeThatKnowsNoPresentMemberLearnsTheMapFromThoseThatContactIt")},
		{"I9", "a leader refuses new data while no quorum has space",
			"internal/replica/handlers.go", "s.lacksSpace(status.Membership, request)", "false",
			nameScenario("TestEveryRequestThatAddsMetadataIsRefusedBeforeTheVolumeIsFull")},
		{"I9", "a follower keeps its last space for deletes and restarts",
			"internal/multiraft/wire.go", "h.hasRefusedEntry(received)", "false",
			nameScenario("TestOneFullMetadataVolumeFailsNoWriteAndStopsNoNode")},
		{"I9", "a write that lacks space releases ballast",
			"internal/storage/freespace/filesystem.go", "g.ballast.releaseFile(isDeferrable)", "false",
			nameScenario("TestNodesStartAndServeReadsAndDeletesOnVolumesThatAnotherProgramFilled")},
		{"P1", "a second server changes no file of the first",
			"internal/storage/disk/directory.go", "unix.LOCK_EX", "unix.LOCK_SH",
			testName{"test/operations", "TestRepeatedServerCommandChangesNoFile"}},
		{"P1", "a second server adopts no body disk of the first",
			"internal/storage/chunkstore/directory.go", "return opened.Lock()", "return nil",
			namePackageTest("storage/chunkstore", "TestSecondStoreDoesNotAdoptADirectoryThatIsInUse")},
	}
}
