# A read before the commit gave a retry an unrecorded 404

**Found by** an independent test of the clients. The retry of a committed PutObjectTagging by a `--no-delete` key, or of a PutObjectAcl with `bucket-owner-*`, got 404 once the
object was deleted. After such a 404, a late first attempt changed a new object. No release had it.

**Cause.** Both handlers read the version first, and returned the error of that read before any shard had seen the call. A search for the same mistake found two more:
UploadPart and CompleteMultipartUpload read their upload, which gave `NoSuchBucket` on a gateway that had missed the bucket's deletion.

**Options.** Let the commit decide, or record the error. An ACL's command depends on the version that was read, so it cannot be sent without one. A part's call includes its data,
so its error cannot be recorded before the body.

**Fix.** Tags, ACLs and completions record a final error as a copy does, and return another attempt's result if there is one. A part proceeds to its commit.

**Cost.** One commit for such a refusal, if the request has an invocation ID or a proxy's ID.

**Tests.** `TestChangeOfAnAbsentObjectHasOneResultForAllAttempts` and `TestRetryThroughAGatewayThatMissedABucketDeletionGetsNoUnrecordedRefusal` in `test/scenarios`.
