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
		{"S3", "a bucket's ACL publishes no object", "internal/s3/policy/compile.go",
			"followsBucket && bucket.IsPublicRead", "followsBucket && bucket.IsListable()", nameS3Test("TestBucketACLAllowsOnlyListing")},
		{"I11", "an ACL that allows only listing waits for version 4", "internal/s3/s3api/acl.go",
			" || !r.hasClusterVersion(cluster.Version4)", "", nameS3Test("TestPublicBucketOfVersion3KeepsItsGrantUntilItsACLIsReplaced")},
		{"S3", "another host needs TLS on the admin address", "internal/admin/listener.go", "return !isEncrypted && ", "return false && !isEncrypted && ",
			testName{"test/scenarios", "TestOtherHostsNeedTLSOnTheAdminAddressOfANodeWithACertificate"}},
	}
}
