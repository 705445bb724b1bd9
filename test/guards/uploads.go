package main

func listUploadGuards() []guard {
	return []guard{
		{"I10", "a retry is not refused before its body",
			"internal/s3api/continue.go", " && !r.isPossibleRetry()", "",
			namePackageTest("s3api", "TestRetryOfASuccessfulCallIsNotRefusedBeforeTheBody")},
		{"I9", "the spool leaves the reserve of the metadata volume",
			"internal/spool/spool.go", "-fileSize-2*reserveBytes", "-fileSize",
			namePackageTest("spool", "TestSpoolLeavesTheReserveAndHalfOfTheOtherSpace")},
		{"P2", "spooled bytes are verified when they are read",
			"internal/spool/entry.go", "checksum != e.checksum", "false",
			namePackageTest("spool", "TestCorruptEntryIsDetected")},
		{"I1", "a replica verifies a staged body before its receipt",
			"internal/replica/staging.go", "err := body.hasher.Verify(reference, whole.Bytes()[position.Offset:])", "err := ctx.Err()",
			namePackageTest("replica", "TestStagedBodyIsStoredOnlyIfItMatchesItsReference")},
		{"I11", "cluster version 1 stores no sealed body",
			"internal/gateway/incoming.go", "ClusterVersion >= cluster.Version2", "ClusterVersion <= cluster.Version2",
			namePackageTest("gateway", "TestUploadsOfAnySizeAndRateAreExact")},
	}
}
