package main

func listCallGuards() []guard {
	property := namePackageTest("shard", "TestCallTakesEffectOnceWhateverTheDelaysAndClocks")
	return []guard{
		{"I10", "a repeated attempt number starts a new call",
			"internal/model/object/call.go", "r.AttemptMask&call.getAttemptBit() == 0", "true",
			nameScenario("TestRepeatedAttemptNumberStartsANewCall")},
		{"I10", "a lower attempt number with a later signing time starts a new call",
			"internal/model/object/call.go", "!r.isSignedOutOfOrder(call)", "true",
			nameScenario("TestLowerAttemptNumberWithALaterSigningTimeStartsANewCall")},
		{"I10", "an attempt behind the fence is refused",
			"internal/model/object/call.go", "call.SignedUnixMilli < w.FenceUnixMilli", "false", property},
		{"I10", "records outlive the signatures of a fast client",
			"internal/model/object/call.go", "w.PostponedCount < maxPostponedRotations", "false", property},
		{"I10", "a missed renewal expires an attempt",
			"internal/model/object/call.go", "call.ExpiryGeneration <= w.Generation", "false",
			namePackageTest("gateway", "TestAttemptInAPausedGatewayIsFenced")},
		{"I10", "a renewal keeps the records of its call",
			"internal/shard/call.go", "t.setCall(key, &row)", "",
			namePackageTest("gateway", "TestSlowUploadOutlastsTheFenceAndIsStillRecognized")},
		{"I10", "a copy that fails at its source asks for an earlier result",
			"internal/s3/s3api/copy.go", "r.failCall(err)", "nil, err",
			nameScenario("TestRetriedCopyGetsItsFirstResultWhateverTheSourceBecomes")},
		{"I10", "the control group refuses a duplicate",
			"internal/control/calls.go", "row != nil", "false",
			nameScenario("TestLateAttemptOfABucketSettingChangesNothing")},
		{"I10", "a DeleteBucket call deletes only the bucket that it first found",
			"internal/gateway/deletion.go", "step.Bucket != bucket.ID", "step.Bucket == 0",
			nameScenario("TestLateAttemptNeitherCreatesNorDeletesAnotherBucket")},
		{"P1", "a metadata self-copy keeps the current tags",
			"internal/shard/put.go", "operation.KeepsTags && t.state.Version >= cluster.Version2", "false",
			nameScenario("TestSelfCopyKeepsConcurrentlyAcknowledgedTags")},
		{"P1", "a self-copy into a new version keeps the current tags",
			"internal/shard/put.go", "isSelfCopy && operation.KeepsTags", "false",
			nameScenario("TestSelfCopyKeepsConcurrentlyAcknowledgedTags")},
	}
}
