package main

func listControlGuards() []guard {
	nameControlTest := func(name string) testName { return namePackageTest("control", name) }
	const callsPath = "internal/control/calls.go"
	fastClock, revocation := nameControlTest("TestFastClockNeitherDropsNorKeepsBucketCalls"), "TestKeyThatIsRevokedDuringABucketCallChangesNothing"
	staleLeader := nameScenario("TestLeaderThatMissedARevocationServesNoKeyUntilItHasTheMap")
	return []guard{
		{"I10", "the control group drops calls by age, not by count",
			callsPath, "m.ClusterVersion >= cluster.Version5", "false", nameControlTest("TestBurstOfBucketCallsDropsNoRecord")},
		{"I10", "a fast clock drops no bucket call", callsPath, "c.EarliestUnixMilli < s.StartUnixMilli", "c.UnixMilli < s.StartUnixMilli", fastClock},
		{"I9", "a fast clock keeps no bucket call permanently",
			callsPath, "min(cmp.Or(s.StartUnixMilli, c.UnixMilli), c.UnixMilli)", "cmp.Or(s.StartUnixMilli, c.UnixMilli)", fastClock},
		{"I10", "a control request whose outcome is dropped is refused",
			"internal/control/machine.go", "request.MinIndex < s.outcomeIndexes[0]", "false", nameControlTest("TestRequestWhoseOutcomeIsDroppedIsRefused")},
		{"I10", "write-offs bring no rotation of calls forward",
			"internal/shard/call.go", "epoch -= t.state.SkippedEpochs", "", namePackageTest("shard", "TestWriteOffsBringNoRotationOfCallsForward")},
		{"I10", "a renewal outlasts no record of its ID",
			"internal/shard/call.go", "Calls.Generation + 1", "Calls.Generation + 2", namePackageTest("shard", "TestRenewalOutlastsNoRecordOfItsID")},
		{"P2", "the control group refuses a revoked key", callsPath, "c.checkCaller(m); refused != nil", "c.checkCaller(m); false", nameScenario(revocation)},
		{"P2", "a revocation cancels its key's deletion of a bucket",
			"internal/gateway/buckets.go", "FinishBucketDeletion(ctx, caller,", "FinishBucketDeletion(ctx, object.Caller{},", nameScenario(revocation + "/delete")},
		{"P2", "a deletion is authorized at the revision at which it begins",
			"internal/gateway/deletion.go", "request.Reauthorize(bucket)", "nil", nameScenario("TestDeletionDoesNotBeginAfterAPolicyHasDeniedIt")},
		{"P2", "a revocation commits in every shard",
			"internal/admin/keys.go", "s.fenceKeys(ctx, m.Version)", "", nameScenario("TestRevocationIsCommittedInEveryShardWhileANodeIsCutOff")},
		{"P2", "apply refuses a key that was checked before a revocation",
			"internal/shard/operation.go", "t.state.IsKeyStale(command.KeyMapVersion)", "false", staleLeader},
		{"P2", "a leader that missed a revocation answers no key's read",
			"internal/replica/propose.go", "query.Caller.GetKeyMapVersion(clusterMap)", "0", staleLeader},
		{"I9", "a control replica's chain is bounded",
			"internal/control/machine.go", "next.Chain = next.Chain.dropExcessLinks()", "", nameControlTest("TestChainOfAControlReplicaIsBounded")},
		{"I8", "a signature that only the later clock ends gets 503", "internal/s3/s3api/authenticate.go",
			"check(r.earliestStartTime) == nil", "false", namePackageTest("s3/s3api", "TestExpiryBetweenTwoClocksIsNoFinalRefusal")},
		{"I8", "one clock dates no bucket",
			"internal/control/leader.go", "change.CreateBucket.CreatedUnixMilli = change.UnixMilli", "", nameScenario("TestWrongClockDatesNoBucketAndNoKey")},
	}
}
