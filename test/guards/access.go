package main

func listAccessGuards() []guard {
	nameS3Test := func(name string) testName { return namePackageTest("s3/s3api", name) }
	lifecycleFilter := nameS3Test("TestMistypedLifecycleFilterDoesNotSelectTheWholeBucket")
	return []guard{
		{"P2", "a restore compares the data of a multipart object", "internal/backup/etag.go", "etag == saved.ETag", "etag != \"\"",
			testName{"test/clients", "TestRestorePublishesAMultipartObjectOnlyWithItsSavedData"}},
		{"P1", "stray text in an XML element is refused",
			"internal/s3/s3api/schema.go", "element.valueType.Kind() == reflect.Struct", "false", lifecycleFilter},
		{"P1", "a repeated XML element is refused",
			"internal/s3/s3api/schema.go", "e.childNames[name] = true", "", lifecycleFilter},
		{"P1", "a key that cannot delete cannot overwrite",
			"internal/shard/put.go", "conditions.IsOverwriteDenied", "false", nameS3Test("TestKeyThatCannotDeleteDestroysNoVersion")},
		{"S3", "a bucket's settings need their own right",
			"internal/s3/policy/compile.go", "if !key.CanConfigure {", "if false {", nameS3Test("TestEveryOperationRefusesCallersOutsideTheirScope")},
		{"S3", "one public object publishes no other",
			"internal/s3/policy/compile.go", "isUnread && bucket.HasPublicObjects", "followsBucket && bucket.HasPublicObjects", nameS3Test("TestPublicObjectInPrivateBucket")},
		{"S3", "a write is authorized again under new bucket settings",
			"internal/s3/s3api/store.go", "command.SetAuthorizer(r)", "", nameS3Test("TestWriteIsAuthorizedAgainUnderNewSettings")},
		{"S3", "a private object's tags and attributes are not public", "internal/s3/s3api/store.go",
			"r.route.action.ReadsObject()", "false", nameS3Test("TestAllowForEveryoneReadsNoPrivateObjectAndChangesNoSetting")},
		{"I10", "a call belongs to the subject of a session", "internal/s3/s3api/call.go",
			"r.session.Subject", "r.getSessionToken()", nameS3Test("TestRenewalBetweenAttemptsHasNoSecondEffect")},
		{"I10", "a quota does not refuse the retry of the upload that filled it", "internal/gateway/refusal.go",
			" || refusal.Is(object.ErrQuotaExceeded)", "", testName{"test/scenarios", "TestQuotaCountsEarlierObjectsAndOutlastsALeader"}},
		{"S3", "an Allow for everyone does not widen a session", "internal/s3/policy/authorize.go",
			"bucketPolicy&allows != 0 && sessionPolicy&allows == 0", "false", nameS3Test("TestAllowForEveryoneThatSelectsAKeyDoesNotWidenItsSessions")},
		{"S3", "a split counts the usage of both halves before its cut", "internal/split/driver.go",
			"err := d.countHalves(ctx, m)", "err := ctx.Err()", testName{"test/scenarios", "TestUsageNeedsNoScanDuringASplit"}},
		{"S3", "an eviction forgets no running upload of a quota", "internal/gateway/quota.go",
			"k.usedAccounts[scope] = account", "", namePackageTest("gateway", "TestRunningUploadCountsWhileManyOtherUsersUpload")},
		{"S3", "a recovery keeps each Deny", "internal/control/restrictions.go",
			"\tmergePolicies,", "", namePackageTest("control", "TestRecoveryLiftsNoDenyAndNoBlock")},
		{"S3", "a bucket's ACL publishes no object", "internal/s3/policy/compile.go",
			"followsBucket && bucket.IsPublicRead", "followsBucket && bucket.IsListable()", nameS3Test("TestBucketACLAllowsOnlyListing")},
		{"I11", "an ACL that allows only listing waits for version 4", "internal/s3/s3api/acl.go",
			" || !r.hasClusterVersion(cluster.Version4)", "", nameS3Test("TestPublicBucketOfVersion3KeepsItsGrantUntilItsACLIsReplaced")},
		{"S3", "another host needs TLS on the admin address", "internal/admin/listener.go", "return !isEncrypted && ", "return false && !isEncrypted && ",
			testName{"test/scenarios", "TestOtherHostsNeedTLSOnTheAdminAddressOfANodeWithACertificate"}},
	}
}
