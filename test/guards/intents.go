package main

func listIntentGuards() []guard {
	prediction := namePackageTest("shard", "TestIntentHasItsPredictedEffectWhateverPrecedesItsDecision")
	receipts := namePackageTest("shard", "TestIntentTakesEffectOnlyWithReceiptsFromTheCurrentVoters")
	owner := namePackageTest("replica", "TestOwnerAcknowledgesOnlyWhatEveryLaterLeaderExecutes")
	ledger := namePackageTest("replica", "TestLedgerNeverWitnessesAFencedChunk")
	recovery := namePackageTest("replica", "TestRecoveryAbortsNoAcknowledgedIntentOfWhichACopyIsLeft")
	missingBody := nameScenario("TestMissingBodyDoesNotAbortAnAcknowledgedIntent")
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
		{"P2", "a prediction is read only while its intent is open",
			"internal/shard/intent.go", " && stored.GetID() == prediction.intent.GetID()", "",
			namePackageTest("shard", "TestPredictionOfAClosedIntentHidesNoLaterVersion")},
		{"P1", "only the ledgers that an intent names acknowledge it",
			"internal/replica/intenttable.go", "!slices.Contains(owned.command.Intent.Witnesses, witness)", "false", owner},
		{"P1", "an aborted intent is not acknowledged",
			"internal/replica/intenttable.go", "if owned.isDecided {", "if false {", owner},
		{"P1", "an acknowledgement needs a quorum of the intent's voters",
			"internal/replica/intenttable.go", " || !outcome.membership.HasQuorum(receipts)", "", owner},
		{"I7", "an acknowledgement needs a quorum of the current voters",
			"internal/replica/intenttable.go", "!getMembership().HasQuorum(receipts)", "false", owner},
		{"P2", "a query sees an acknowledged intent",
			"internal/replica/intenttable.go", "len(owned.receipts) > 0", "false", nameScenario("TestAcknowledgedIntentIsVisibleToEveryRequest")},
		{"P2", "a query waits for an inherited intent",
			"internal/replica/intenttable.go", "intents, prediction = append(intents, intent), nil", "", missingBody},
		{"I7", "a complete replica has the bodies of acknowledged intents",
			"internal/replica/intents.go", "len(getIntentTable(group).listOpenIntents()) > 0", "false",
			nameScenario("TestClusterIsNotHealedWhileAnAcknowledgedIntentLacksACopy")},
		{"P1", "a ledger witnesses no fenced chunk",
			"internal/replica/ledger.go", "l.isWitnessed[id] = false", "", ledger},
		{"P1", "a ledger witnesses no chunk whose fence it may have dropped",
			"internal/replica/ledger.go", "id.Epoch() < l.oldestOpenEpoch || ", "", ledger},
		{"I9", "a ledger is bounded",
			"internal/replica/ledger.go", " || len(l.isWitnessed) >= maxLedgerSize", "", namePackageTest("replica", "TestLedgerIsBounded")},
		{"P1", "a restarted replica promises nothing for its earlier ledger",
			"internal/replica/evidence.go", " && answer.Witness == witness", "", missingBody},
		{"P1", "a ledger that has witnessed a receipt promises nothing",
			"internal/replica/evidence.go", " && !answer.HasWitnessed", "", recovery},
		{"P1", "a silent witness may have the body",
			"internal/replica/evidence.go", "e.answers[host] == nil || ", "e.answers[host] != nil && ", recovery},
		{"P1", "a disk that is out of service may have the body",
			"internal/replica/recovery.go", "!bodies.MayHaveIntactCopy(ctx, request.Shard, id)", "true", missingBody},
		{"P1", "a write that gets a 507 leaves no intent",
			"internal/gateway/upload.go", "return request.cancelIntent(ctx, err)", "return nil, err",
			nameScenario("TestWriteThatIsRefusedForLackOfSpaceNeverTakesEffect")},
	}
}
