package main

func listFeedGuards() []guard {
	model := namePackageTest("shard", "TestDestinationHasWhatTheQueueReportsAsComplete")
	deletions := namePackageTest("shard", "TestOnlyDeleteAndExpireMakeADeletion")
	overflow := namePackageTest("shard", "TestFullQueueGetsOneGapAndSparesTheOthers")
	losses := namePackageTest("shard", "TestRecoveryAndLostSubscriptionAreGaps")
	return []guard{
		{"P7", "apply records each change",
			"internal/shard/change.go", "t.recordEvents(change)", "", namePackageTest("shard", "TestEachCommittedChangeIsOneEvent")},
		{"P7", "an overflow is a gap",
			"internal/shard/feed.go", "t.appendGap(queue, object.GapOverflow)", "", overflow},
		{"I9", "a queue is bounded",
			"internal/shard/feed.go", "if !t.hasFeedSpace(queue) {", "if false {", overflow},
		{"P7", "a recovery is a gap",
			"internal/shard/machine.go", "t.detectRecovery()", "", losses},
		{"P7", "a lost subscription is a gap",
			"internal/shard/feed_queue.go", "case operation.IsRepair:", "case false:", losses},
		{"P7", "an old revision changes no subscription",
			"internal/shard/bucket.go", " && t.command.Bucket.Revision >= t.bucket.DeliveredRevision", "",
			namePackageTest("shard", "TestUnsubscribedWebhookKeepsItsEvents")},
		{"P7", "the events after a failed one wait for it",
			"internal/feed/window.go", "isKnown || isBlocked", "isKnown || isBlocked && false",
			namePackageTest("feed", "TestEachEventIsDeliveredOnceInTheOrderOfItsKey")},
		{"P7", "only a confirmed event leaves its queue",
			"internal/feed/worker.go", "case result.err == nil:", "case result.event != nil:",
			nameScenario("TestEventsOutlastAnOutageOfTheirWebhookAndEveryLeader")},
		{"P8", "a full queue keeps each deletion that the destination needs",
			"internal/shard/feed.go", " && row.isUnqueued(queue.ID)", "", namePackageTest("shard", "TestFullQueueKeepsEachDeletionThatTheDestinationNeeds")},
		{"P8", "a deferred version holds the complete time back",
			"internal/shard/feed_scan.go", "if !queue.Scan.IsRequired {", "if false {", model},
		{"P8", "a scan's events hold the complete time back",
			"internal/model/object/feed.go", "max(position, q.Scan.EndPosition)", "position", model},
		{"P8", "the versions of a key are queued oldest first",
			"internal/shard/feed.go", " && !t.mayFollowUnscannedVersion(queue, change)", "",
			namePackageTest("shard", "TestNewVersionWaitsForTheScanOfItsKey")},
		{"P8", "nothing expires before it is sent",
			"internal/shard/delete.go", "case t.awaitsReplication(n, row):", "", namePackageTest("shard", "TestNothingExpiresBeforeItIsSent")},
		{"P8", "a failed survey leaves the complete time in place",
			"internal/feed/replication.go", "!survey.IsExact(progress)", "false", nameScenario("TestCompleteTimeStaysWhileAShardIsUnavailable")},
		{"P7", "a leader subscribes a lost shard again",
			"internal/feed/leader.go", "len(planRepairs(m, queues, subscriptions)) == 0", "m != nil", nameScenario("TestLostShardDeletesNothingAtTheDestinationAndSubscribesAgain")},
		{"I13", "an absent version is no deletion",
			"internal/feed/sender.go", "case event.Kind.IsDeletion():", "default:", nameScenario("TestLostVersionBlocksNoOtherAndItsWriteOffDeletesNothing")},
		{"I13", "a write-off is no deletion",
			"internal/shard/feed.go", "command.WriteOff != nil:\n\t\treturn cluster.EventGap", "command.WriteOff != nil:\n\t\treturn cluster.EventDelete", deletions},
		{"I13", "a purge is no deletion",
			"internal/shard/feed.go", " && !command.Delete.IsPurge", "", deletions},
	}
}
