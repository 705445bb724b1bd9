package main

func listClockGuards() []guard {
	retention := nameScenario("TestRetentionEndsOnlyByTheClocksOfAMajority")
	return []guard{
		{"I8", "expiry uses the time that a majority has reached",
			"internal/replica/maintenance.go", "now.earliest", "now.latest",
			nameScenario("TestLifecycleExpiryNeedsTheClocksOfAMajority")},
		{"I8", "retention ends by the time that a majority has reached",
			"internal/shard/clock.go", " - t.command.ClockUncertaintyMillis", "", retention},
		{"I8", "an old clock sample ends no retention",
			"internal/replica/shardtime.go", "now.Sub(sample.sendTime) <= clockSampleLifetime", "true", retention},
		{"I8", "a slow clock backdates no version",
			"internal/replica/clocks.go", "now.latest.UnixMilli()", "now.earliest.UnixMilli()",
			nameScenario("TestOneWrongClockDoesNotDateANewVersion")},
	}
}
