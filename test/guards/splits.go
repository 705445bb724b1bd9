package main

func listSplitGuards() []guard {
	refusal := namePackageTest("shard", "TestCutShardRefusesThePositionsOfItsChild")
	attempts := namePackageTest("shard", "TestStepsOfAnEarlierAttemptHaveNoEffect")
	descendants := namePackageTest("repair/deletion", "TestInheritedBodyIsKeptUntilTheDescendantsAreComplete")
	return []guard{
		{"I12", "apply refuses a position that the shard has given up",
			"internal/shard/intent.go", "t.command.Split == nil && !t.state.Split.Admits(t.command.Position)", "false", refusal},
		{"I12", "a listing refuses a position that the shard has given up",
			"internal/shard/query.go", "!state.Split.Admits(query.Position)", "false", refusal},
		{"I12", "a read refuses a position that the shard has given up",
			"internal/replica/propose.go", "!getShardState(group).Split.Admits(query.Position) || s.lacksRange(group)", "false", nameScenario("TestParentAnswersNoReadOfItsChildsKey")},
		{"I12", "an earlier attempt does not cut the parent", "internal/shard/split.go", "case operation.Attempt != state.Attempt:", "case false:", attempts},
		{"I12", "an earlier attempt does not change the child",
			"internal/shard/split_import.go", "operation.Attempt != state.ImportAttempt || ", "", attempts},
		{"P2", "a child repeats no sequence of its parent",
			"internal/shard/machine.go", "t.state.Split.SequenceBase + ", "", namePackageTest("shard", "TestChildContinuesAboveTheSequencesOfItsParent")},
		{"I7", "an ancestor keeps the orphans that a descendant may need",
			"internal/repair/deletion/decide.go", "!s.AreDescendantsComplete || ", "", descendants},
		{"I7", "a recovered parent keeps the rows that its children have lost",
			"internal/split/driver.go", "callErr != nil || !needsCopy(status.State) {", "callErr != nil || !needsCopy(status.State) || true {", nameScenario("TestRecoveryFromBeforeSeveralSplitsRefillsTheChildren")},
		{"I7", "a child without its rows is not complete",
			"internal/replica/completeness.go", "!getShardState(group).Split.HasRange()", "false", nameScenario("TestRecreatedChildIsNotCompleteBeforeItHasItsRows")},
		{"I7", "a node without a slot of a descendant keeps that descendant's fragments",
			"internal/coding/holder/split.go", "if len(ids) == 0 {", "if len(ids) == 0 || len(s.getSlots(m, descendant)) == 0 {",
			nameScenario("TestFormerHolderWithARebuiltIndexKeepsTheFragmentsOfAChild")},
		{"I7", "a child's links are durable before its parent releases the bodies",
			"internal/replica/report.go", "&report, s.config.Metadata.Sync()", "&report, nil", nameScenario("TestLinksAreDurableWhenAChildReportsComplete")},
		{"I5", "an unfinished child deletes no orphan", "internal/repair/deletion/decide.go", " && !placement.IsUnfinishedChild()", "", descendants},
	}
}
