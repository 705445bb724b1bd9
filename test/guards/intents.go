package main

func listIntentGuards() []guard {
	prediction := namePackageTest("shard", "TestIntentHasItsPredictedEffectWhateverPrecedesItsDecision")
	receipts := namePackageTest("shard", "TestIntentTakesEffectOnlyWithReceiptsFromTheCurrentVoters")
	decision := namePackageTest("intents", "TestIntentIsExecutedWithAQuorumOfCopiesAndAbortedOnlyWithoutAny")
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
		{"P2", "no query passes an open intent",
			"internal/intents/table.go", "return intent.IsVisibleTo(query)", "return false", nameScenario("TestAcknowledgedIntentIsVisibleToEveryRequest")},
		{"I7", "a complete replica has the bodies of acknowledged intents",
			"internal/intents/table.go", "len(t.listOpen()) > 0", "false", nameScenario("TestClusterIsNotHealedWhileAnAcknowledgedIntentLacksACopy")},
		{"P1", "a silent node may have the body",
			"internal/intents/evidence.go", "return answer != nil && (answer.Body == bodyStored ||", "return answer == nil || (answer.Body == bodyStored ||", decision},
		{"P1", "a disk that is out of service may have the body",
			"internal/intents/resolver.go", "!bodies.MayHaveIntactCopy(ctx, ", "true || !bodies.MayHaveIntactCopy(ctx, ", missingBody},
		{"P1", "an intent is not written off while a node may have its body",
			"internal/intents/evidence.go", " && len(e.listAwaitedNodes()) == 0", "", lostBody},
		{"P2", "an intent is not aborted if a quorum may have lost its body",
			"internal/intents/evidence.go", " && !e.mayQuorumHaveLostBody()", "", lostBody},
		{"P2", "a disk that has returned to an old image may have lost the body",
			"internal/intents/resolver.go", "!hasLostBodies && ", "(true || hasLostBodies) && ", nameScenario("TestIntentDoesNotRevertAfterAllBodyDisksReturnToOldImages")},
		{"P2", "a corrupt copy may have had a receipt",
			"internal/intents/resolver.go", " && errors.Is(bodies.Verify(ctx, space, id), chunk.ErrMissing)", " && chunk.ErrMissing != nil", nameScenario("TestIntentDoesNotRevertAfterAllItsCopiesRot")},
	}
}
