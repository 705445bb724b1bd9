package main

func listUploadGuards() []guard {
	return []guard{
		{"I10", "a retry is not refused before its body",
			"internal/s3/s3api/continue.go", " && !r.isPossibleRetry()", "",
			namePackageTest("s3/s3api", "TestRetryOfASuccessfulCallIsNotRefusedBeforeTheBody")},
		{"I9", "the spool leaves the reserve of the metadata volume",
			"internal/gateway/spool/spool.go", "-fileSize-2*reserveBytes", "-fileSize",
			namePackageTest("gateway/spool", "TestSpoolLeavesTheReserveAndHalfOfTheOtherSpace")},
		{"P2", "spooled bytes are verified when they are read",
			"internal/gateway/spool/entry.go", "checksum != e.checksum", "false",
			namePackageTest("gateway/spool", "TestCorruptEntryIsDetected")},
		{"I1", "a replica verifies a staged body before its receipt",
			"internal/replica/staging.go", "err := body.hasher.Verify(reference, whole.Bytes()[position.Offset:])", "err := ctx.Err()",
			namePackageTest("replica", "TestStagedBodyIsStoredOnlyIfItMatchesItsReference")},
		{"I1", "a replica verifies a whole body, which may have arrived outside TLS, before its receipt",
			"internal/replica/staging.go", "err := reference.VerifyBuffer(data)", "err := ctx.Err()",
			namePackageTest("replica", "TestWholeBodyIsStoredOnlyIfItMatchesItsReference")},
		{"I1", "a write over prefilled zeros is synced",
			"internal/storage/chunkstore/devicefile.go", "if err := f.file.Sync(); err != nil {", "if isOverwrite {\n} else if err := f.file.Sync(); err != nil {",
			namePackageTest("storage/chunkstore", "TestCrashAtEachOperation")},
		{"I10", "a request with an unknown outcome keeps its epoch",
			"internal/shardclient/proposal.go", "case p.hasUnknownOutcome:", "case func() bool { p.hasUnknownOutcome = false; return false }():",
			namePackageTest("gateway", "TestLostResponseIsAppliedOnce")},
	}
}
