package main

func listSpaceGuards() []guard {
	return []guard{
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
