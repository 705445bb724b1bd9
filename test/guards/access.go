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
			"internal/s3/s3api/authorize.go", " && accessKey.CanConfigure", "", nameS3Test("TestEveryOperationRefusesCallersOutsideTheirScope")},
		{"S3", "one public object publishes no other",
			"internal/s3/s3api/public.go", "(version.Attributes.IsPublic || bucket.IsKeyPublic(key))", "true", nameS3Test("TestPublicObjectInPrivateBucket")},
		{"I11", "a policy or public object waits for version 2",
			"internal/s3/s3api/public.go", "actual < required", "false", nameS3Test("TestUpgradeMakesNoStoredObjectPublic")},
	}
}
