package main

func listIntentGuards() []guard {
	prediction := namePackageTest("shard", "TestIntentHasItsPredictedEffectWhateverPrecedesItsDecision")
	receipts := namePackageTest("shard", "TestIntentTakesEffectOnlyWithReceiptsFromTheCurrentVoters")
	recovery := namePackageTest("replica", "TestRecoveryAbortsNoAcknowledgedIntentOfWhichACopyIsLeft")
	missingBody := nameScenario("TestMissingBodyDoesNotAbortAnAcknowledgedIntent")
	lostBody := nameScenario("TestAcknowledgedIntentThatLostEveryCopyFailsUntilItIsWrittenOff")
	return []guard{
		{"P1", "receipts of former voters leave an intent open",
			"internal/shard/intent.go", "!t.membership.HasQuorum(decision.Receipts)", "false", receipts},
		{"P1", "open intents outlast a restart and a snapshot",
			"internal/shard/machine.go", "m.intents = v.loadIntents()", "m.intents = nil", receipts},
		{"P1", "an open intent locks its key",
			"internal/shard/intent.go", " || command.Key == put.Key", "", prediction},
		{"P1", "an open intent prevents a seal",
			"internal/shard/intent.go", `command.Key == "" || `, "", namePackageTest("shard", "TestBucketWithAnOpenIntentIsNotSealed")},
		{"P1", "an open intent locks the settings of its bucket",
			"internal/shard/intent.go", "command.Bucket != put.Bucket", "false", prediction},
		{"I5", "no epoch closes while an intent is open",
			"internal/shard/intent.go", "command.Bucket.ID == 0, command.WriteOff != nil, command.AdvanceEpoch != nil", "false", prediction},
		{"P1", "an intent keeps the version ID of its own index",
			"internal/shard/intent.go", "nested.lastSequence = intent.LastSequence", "", prediction},
		{"I9", "open intents are bounded",
			"internal/shard/intent.go", "len(t.intents) >= MaxOpenIntents || ", "", namePackageTest("shard", "TestOpenIntentsAreBounded")},
		{"P2", "a query waits for an inherited intent",
			"internal/replica/intents.go", "return intent.IsVisibleTo(query)", "return false", nameScenario("TestAcknowledgedIntentIsVisibleToEveryRequest")},
		{"I7", "a complete replica has the bodies of acknowledged intents",
			"internal/replica/intents.go", "len(getIntentTable(group).listOpenIntents()) > 0", "false",
			nameScenario("TestClusterIsNotHealedWhileAnAcknowledgedIntentLacksACopy")},
		{"P1", "a restarted replica promises nothing for its earlier ledger",
			"internal/replica/evidence.go", " && answer.Witness.LedgerID == witness.LedgerID", "", missingBody},
		{"P1", "a ledger that has witnessed a receipt promises nothing",
			"internal/replica/evidence.go", " && !answer.HasWitnessed", "", recovery},
		{"P1", "a silent witness may have the body",
			"internal/replica/evidence.go", "e.answers[host] == nil || ", "e.answers[host] != nil && ", recovery},
		{"P1", "a disk that is out of service may have the body",
			"internal/replica/recovery.go", "!bodies.MayHaveIntactCopy(ctx, request.Shard, id)", "true", missingBody},
		{"P2", "a body that is absent from other disks than the intent names may have had a receipt",
			"internal/replica/evidence.go", " || answer.Witness.DiskSetID != witness.DiskSetID", "", lostBody},
		{"P2", "a wiped or removed witness may have given a receipt",
			"internal/replica/evidence.go", "(answer == nil || answer.HasWitnessed", "answer != nil && (answer.HasWitnessed", lostBody},
		{"P1", "an intent is not written off while a node may have its body",
			"internal/replica/evidence.go", " && len(e.listAwaitedNodes()) == 0", "", lostBody},
	}
}
