package main

func listSiteGuards() []guard {
	convergence := namePackageTest("shard", "TestImportsConvergeInAnyOrderAndDestroyNothing")
	immutability := namePackageTest("shard", "TestSourceCannotChangeContentOrShortenCompliance")
	order := namePackageTest("shard", "TestNewVersionsSortAboveImportedOnesAndAboveEarlierTerms")
	promotion := nameScenario("TestPromotionFencesTheSourceAndTurnsItReadOnly")
	approval := nameScenario("TestNewApprovalRefillsTheReplicaAndOutranksItsOwnWrites")
	failback := nameScenario("TestFailbackKeepsAndListsUnreplicatedChanges")
	return []guard{
		{"P8", "a late attempt changes nothing",
			"internal/shard/import.go", "stored != nil && !operation.Stamp.Supersedes(stored.Stamp)", "false", convergence},
		{"P8", "a deletion only hides",
			"internal/shard/import.go", "t.hideVersion(t.name, visible)", "t.removeVersion(t.name, visible, t.state.Epoch)", convergence},
		{"P8", "a replaced null version is only hidden",
			"internal/shard/import.go", "replaced != nil && operation.Stamp.Approval != 0", "false", namePackageTest("shard", "TestReplacedNullVersionIsHidden")},
		{"P8", "a source cannot change content",
			"internal/shard/import.go", "hasContent && !stored.HasSameContent(incoming)", "false", immutability},
		{"P8", "a source cannot shorten a compliance retention",
			"internal/model/object/import.go", "lock.Retention = own", "", immutability},
		{"P8", "a hidden version lasts for its period",
			"internal/shard/hidden.go", "r.HiddenUnixMilli < untilUnixMilli && ", "", namePackageTest("shard", "TestHiddenVersionLastsForTheDestinationsPeriod")},
		{"P8", "a replica expires nothing",
			"internal/shard/lifecycle.go", " && bucket.Replica == nil", "", namePackageTest("shard", "TestReplicaExpiresNothing")},
		{"P8", "a new version sorts above the imported ones",
			"internal/shard/import.go", "t.raiseSequenceBase((uint64(row.Sequence)>>importGapShift + 2) << importGapShift)", "", order},
		{"P8", "a promoted site's versions sort above its source's",
			"internal/shard/bucket.go", "t.raiseTerm(t.command.SyncBucket.Term)", "", order},
		{"P8", "a lost shard keeps the term of its bucket",
			"internal/shard/bucket.go", "t.raiseTerm(t.command.Term)", "", nameScenario("TestFirstWriteToALostShardSortsAboveTheVersionsOfItsTerm")},
		{"P8", "the first write of a term fences the former source",
			"internal/shard/bucket.go", "max(t.bucket.DeliveredRevision, t.command.Bucket.Revision)", "max(t.bucket.DeliveredRevision)", namePackageTest("shard", "TestFirstWriteOfATermRefusesTheFormerSource")},
		{"P8", "a failback keeps an unreplicated deletion",
			"internal/shard/feed_queue.go", "id.IsReplication() && operation.HasSource", "false", failback},
		{"P8", "no version precedes the fence of a failback",
			"internal/shard/failback.go", "operation.Stamp.Approval != 0 && t.bucket.ReplicationID != 0", "false", namePackageTest("shard", "TestVersionThatPrecedesTheFenceIsRefused")},
		{"P8", "a failback keeps an unreplicated change",
			"internal/shard/put.go", "RecordUpdate(operation, t.getUpdateTerm())", "RecordUpdate(operation, 0)", failback},
		{"P8", "a source cannot exhaust the sequences",
			"internal/s3/siteapi/store.go", "s.Approval != 0 && version.Sequence >= limit", "false", nameScenario("TestSourceCannotExhaustTheVersionIDsOfItsReplica")},
		{"P8", "a scan trusts no unacknowledged event",
			"internal/shard/feed_scan.go", "t.recordDifference(queue, row)", "if event, _ := t.getEvent(queue.ID, row.FeedPosition); event != nil {\ncontinue\n}", nameScenario("TestScanSendsAVersionWhoseEventIsDeliveredButNotAcknowledged")},
		{"P8", "a replica takes no client write",
			"internal/s3/policy/authorize.go", "resource.Bucket.Replica != nil && action.IsClientWrite()", "false", promotion},
		{"P8", "a fenced source turns read-only",
			"internal/feed/coordinator.go", "current.Replica = &cluster.Replica{}", "", promotion},
		{"P8", "a fence survives a recovery",
			"internal/control/restrictions.go", "\tmergeReplicaRoles,\n", "", namePackageTest("control", "TestRecoveryKeepsFencesAndGrantsNoRole")},
		{"P8", "a source with an unavailable shard learns of a promotion",
			"internal/feed/replication.go", "promotion.\n\t\treturn remote.Check(ctx)", "promotion.\n\t\treturn nil", nameScenario("TestSourceWithAnUnavailableShardLearnsOfThePromotion")},
		{"P8", "a new approval voids the complete time",
			"internal/s3/siteapi/roles.go", "replica.Replica.Approval, m.RecoveryID", "0, m.RecoveryID", approval},
		{"P8", "a source's versions sort above those of its replica",
			"internal/feed/coordinator.go", "max(current.Term, changed.MinTerm)", "current.Term", approval},
		{"P8", "a source's policy destroys nothing after a promotion",
			"internal/admin/replicas.go", "policy.RevokeAnonymousDeletion(bucket)", "policy.RevokeAnonymousDeletion(new(*bucket))", nameScenario("TestPromotionRemovesTheSourcesGrantOfAnonymousDeletion")},
		{"P8", "a recovered destination is compared again",
			"internal/feed/coordinator.go", "s.startScans(ctx, m, bucket, true)", "error(nil)", nameScenario("TestRecoveryOfTheDestinationVoidsItsCompleteTimeAndRefillsIt")},
	}
}
