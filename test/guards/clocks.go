package main

func listClockGuards() []guard {
	periods := nameScenario("TestTwoClocksThatNearlyAgreeShortenNoPeriod")
	return []guard{
		{"I8", "a slow clock does not backdate the delete marker of an expiry",
			"internal/replica/maintenance.go", "commands[index].Expire != nil", "false",
			nameScenario("TestSlowClockDoesNotBackdateTheDeleteMarkerOfAnExpiry")},
		{"I8", "expiry uses the time that a majority has reached",
			"internal/replica/maintenance.go", "now.Earliest", "now.Latest", periods},
		{"I8", "retention ends by the time that a majority has reached",
			"internal/shard/clock.go", " - t.command.ClockUncertaintyMillis", "", periods},
		{"I8", "an old clock sample ends no retention",
			"internal/network/clustertime/sample.go", "age <= sampleLifetime", "true",
			namePackageTest("network/clustertime", "TestIntervalContainsTheTrueTimeDespiteOneWrongDomain")},
		{"I8", "a leader whose clocks stood still reads the others again",
			"internal/replica/time.go", ".Abs() <= maxWitnessDifference", ".Abs() <= 1<<62",
			nameScenario("TestLeaderWhoseClocksStoodStillBackdatesNothingWhileAVoterIsDown")},
		{"I8", "a slow clock backdates no version",
			"internal/replica/time.go", "command.UnixMilli = now.Latest", "command.UnixMilli = now.Earliest", periods},
		{"I8", "two clocks that differ wait for a third voter",
			"internal/network/clustertime/vote.go", "isVoterAwaited &&", "isVoterAwaited && false &&",
			nameScenario("TestClockThatIsUnderAMinuteAheadPostdatesNothingWhileAllVotersAnswer")},
		{"I8", "a leader proposes nothing while two clocks disagree",
			"internal/replica/time.go", "case now.IsAmbiguous():", "case false:",
			nameScenario("TestTwoClocksThatDisagreeRefuseWritesAndEndNoSignature")},
		{"I8", "nodes without a replica never set a shard's time alone",
			"internal/network/clustertime/clock.go", ".Abs()) <= cluster.MaxClockDisagreement", ".Abs()) >= 0",
			namePackageTest("network/clustertime", "TestOtherNodesAloneNeverSetTheTimeOfAGroup")},
	}
}

func listSettingGuards() []guard {
	return []guard{
		{"P1", "a shard refuses a command with stale bucket settings",
			"internal/shard/operation.go", "command.Bucket.Revision < t.bucket.DeliveredRevision", "false",
			namePackageTest("shard", "TestDeliveredRevisionRefusesOlderCommandsButKeepsTheirResults")},
		{"P1", "a change of settings is delivered to every shard",
			"internal/gateway/buckets.go", "bucket.HasPendingSettings = true", "",
			nameScenario("TestExpiryThatWasPlannedUnderADeletedRuleIsRefused")},
		{"P2", "a shard refuses a query with stale bucket settings",
			"internal/shard/query.go", "query.BucketRevision < bucket.DeliveredRevision", "bucket.DeliveredRevision < 0",
			namePackageTest("shard", "TestDeliveredRevisionRefusesOlderQueries")},
	}
}
