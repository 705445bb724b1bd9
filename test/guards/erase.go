package main

func listEraseGuards() []guard {
	const store, job = "internal/storage/metastore/erase.go", "internal/eraser/job.go"
	noFile := namePackageTest("storage/metastore", "TestEraseDeletedRowsLeavesThemInNoFileAndKeepsAllOthers")
	readers := namePackageTest("storage/metastore", "TestEraseDeletedRowsWaitsForTheReadersThatKeepThem")
	everyFile := nameScenario("TestEraseDeletedRemovesNamesMetadataAndChunkKeysFromEveryFile")
	return []guard{
		{"erasure", "an erasure rewrites the last level", store, "level < lastLevel || table.Virtual || !c.rewrittenTables[table.FileNum]", "level < lastLevel", noFile},
		{"erasure", "an erasure replaces the manifest", store, " s.replaceManifest,", "", noFile},
		{"erasure", "an erasure replaces the write-ahead logs", store, ", s.replaceLogs}", "}", namePackageTest("storage/metastore", "TestEraseDeletedRowsRemovesALogThatPebbleHasLeft")},
		{"erasure", "an erasure waits for snapshots", store, "snapshots.Count == 0 ||", "snapshots.Count >= 0 ||", readers},
		{"erasure", "an erasure waits for iterators", store, " s.waitForObsoleteTables,", "", readers},
		{"erasure", "an erasure truncates the Raft logs", job, "indexes := s.readAppliedIndexes(j.ctx)", "indexes := map[*multiraft.Group]uint64{}", everyFile},
		{"erasure", "an erasure waits for garbage", job, "longestDelay > 0", "longestDelay < 0", everyFile},
		{"erasure", "an erasure waits for events", "internal/shard/remnants.go", "queue.EventCount > 0", "false", nameScenario("TestEraseDeletedWaitsForAnUndeliveredEvent")},
		{"erasure", "an erasure waits for quarantined rows", job, "len(paths) > 0", "len(paths) < 0", nameScenario("TestEraseDeletedWaitsForQuarantinedMetadata")},
	}
}
