package main

func listScrubGuards() []guard {
	reportedDamage := nameScenario("TestReportedBodyDamageIsRepairedAfterAPowerLoss")
	absentVoter := nameScenario("TestWrongReplicaKeepsItsVoteWhileAnotherVoterIsDown")
	return []guard{
		{"P5", "a bad body is recorded durably",
			"internal/storage/chunkstore/verify.go", "v.config.Metadata.Sync()", "error(nil)", reportedDamage},
		{"P5", "verify records damage durably",
			"internal/repair/inspection/inspection.go", "n.Store.Metadata.Sync()", "error(nil)", reportedDamage},
		{"P1", "a failed log sync ends the process",
			"internal/storage/metastore/sync.go", "f.exitOnError(f.File.SyncData())", "_ = f.File.SyncData()",
			nameScenario("TestFailedLogSyncEndsTheProcessWithoutAPanic")},
		{"P5", "the scrub reads every block of the metadata",
			"internal/storage/metastore/verify.go", "reader.ValidateBlockChecksums()", "nil", nameScenario("TestRotInAMetadataFileIsFound")},
		{"P5", "a checkpoint's view includes no later entry",
			"internal/multiraft/checkpoint.go", "g.applyEntries(entries[:count])", "count = len(entries); g.applyEntries(entries)",
			nameScenario("TestComparisonUnderWritesFindsNoDifference")},
		{"P5", "a replica with a mismatch is not complete",
			"internal/replica/completeness.go", "hasMismatch || err != nil || !isTrusted", "err != nil || !isTrusted && !hasMismatch", absentVoter},
		{"P1", "a majority on one page decides nothing",
			"internal/scrub/verdict.go", " || len(c.GetNext()) > 0", "", namePackageTest("scrub", "TestOnePageOfSeveralDecidesNothing")},
		{"P1", "a copy of the leader does not decide a mismatch",
			"internal/scrub/digest.go", "return d.IsConfirmed", "return true", nameScenario("TestCopyOfTheLeaderDoesNotDecideAMismatch")},
		{"P5", "a snapshot is compared before its receiver is complete",
			"internal/scrub/witness.go", "if index == bootstrapIndex {", "if index >= bootstrapIndex {", nameScenario("TestMoveSpreadsNoStateThatTheVotersContradict")},
		{"P1", "a receiver refuses a snapshot that differs from its sum",
			"internal/multiraft/snapshot_receive.go", "digest.GetSum() != *page.Sum", "false",
			namePackageTest("multiraft", "TestReceiverRefusesRowsThatDifferFromTheirSum")},
		{"P2", "a leader checks the rows of its snapshot",
			"internal/multiraft/snapshot_send.go", "sent.GetSum() != *page.Sum", "false", nameScenario("TestSnapshotsOfAWrongLeaderReplaceNoIntactState")},
		{"P5", "the scrub checks each replica's rows against their digest",
			"internal/multiraft/digest.go", "actual.GetSum() == expectedSum", "true", nameScenario("TestScrubRebuildsReplicasWhoseRowsDifferFromTheirDigests")},
		{"I6", "a wrong replica leaves only a majority that answers",
			"internal/scrub/resolve.go", " || !comparison.hasMajorityWithout(own.Replica)", "", absentVoter},
		{"P5", "a body from a footer is hashed before it counts",
			"internal/storage/chunkstore/recovery.go", "isFromFooter && hook != nil", "false", nameScenario("TestBodiesOfAReturnedDiskAreHashed")},
		{"I7", "a new replica hashes the bodies that its node already has",
			"internal/repair/inventory/unverified.go", "scanned.Replica != replica", "scanned.Replica != replica && false", nameScenario("TestMoveHashesTheBodiesOfAnEarlierReplica")},
		{"P2", "a replica with a mismatch serves nothing",
			"internal/replica/handlers.go", "&& !hasMismatch", "&& (true || hasMismatch)", nameScenario("TestRebuildFromAWrongLeaderDoesNotOutvoteTheIntactVoter")},
	}
}
