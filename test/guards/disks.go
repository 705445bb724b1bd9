package main

func listDiskGuards() []guard {
	const unreadableCopy = "TestUnreadableOnlyCopyIsNotLostAndCannotBeWrittenOff/"
	readOnlyDisk := nameScenario("TestSingleNodeMovesBodiesOffItsReadOnlyDisk")
	return []guard{
		{"I3", "a disk that leaves service requires a scan",
			"internal/storage/chunkstore/volume.go", "v.catalog.update((*transaction).notifyBodiesLost)", "error(nil)", readOnlyDisk},
		{"I3", "a disk that is out of service at the start requires a scan",
			"internal/storage/chunkstore/attach.go", "s.catalog.update((*transaction).notifyBodiesLost)", "nil",
			namePackageTest("storage/chunkstore", "TestReadOnlyDiskServesItsBodiesAndReturnsWhenWritable")},
		{"I3", "the bodies of a disk that is out of service do not count",
			"internal/storage/chunkstore/cursor.go", "c.store.IsDiskInService(entry.DiskID)", "entry.DiskID != 0", readOnlyDisk},
		{"I3", "segments that a start did not check count as unresolved damage",
			"internal/storage/chunkstore/volume.go", "+len(v.getDeferredSegments())", "",
			namePackageTest("storage/chunkstore", "TestUncheckedSegmentsCountAsUnresolvedDamage")},
		{"P1", "an absent file is lost only if its disk is mounted",
			"internal/storage/chunkstore/verify.go", " && v.checkMounted(ctx, class) == nil", "",
			namePackageTest("storage/chunkstore", "TestBodiesOfAnUnreadableDiskAreNotLost")},
		{"P1", "a source tells unreadable bodies from absent ones",
			"internal/repair/serve.go", "!chunkstore.IsAbsentOrCorrupt(err)", "false", nameScenario(unreadableCopy + "read_errors")},
		{"P1", "a write-off is refused while a copy is unreadable",
			"internal/admin/objects.go", "slices.Index(states, adminapi.CopyUnreadable)", "-1", nameScenario(unreadableCopy + "bad_sectors")},
		{"P2", "an abandoned call keeps its buffers out of the pool",
			"internal/storage/chunkstore/devicefile.go", ", buffers: buffers", "",
			namePackageTest("storage/chunkstore", "TestAbandonedReadKeepsItsBufferAndItsFile")},
	}
}
