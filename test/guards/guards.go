package main

import "slices"

func nameScenario(name string) testName { return testName{"test/scenarios", name} }

func namePackageTest(packageName, name string) testName {
	return testName{"internal/" + packageName, name}
}

func listGuards() []guard {
	return slices.Concat(
		listAccessGuards(),
		listBoundGuards(),
		listCallGuards(),
		listClockGuards(),
		listCodingGuards(),
		listControlGuards(),
		listSplitGuards(),
		listDiskGuards(),
		listElectionGuards(),
		listEraseGuards(),
		listFeedGuards(),
		listSiteGuards(),
		listIntentGuards(),
		listMembershipGuards(),
		listQuarantineGuards(),
		listReadGuards(), listBlockGuards(),
		listRepairGuards(),
		listSettingGuards(),
		listScrubGuards(),
		listStartupGuards(),
		listTimeGuards(),
		listUpgradeGuards(),
		listUploadGuards(),
		listWriteGuards(),
		listSpaceGuards(), listRelayGuards(), listRecoveryGuards(),
	)
}

func listWriteGuards() []guard {
	powerLoss := nameScenario("TestPowerLossOnEveryNodeUnderLoadLosesNoAcknowledgedWrite")
	return []guard{
		{"I1", "apply checks the receipts",
			"internal/shard/chunktable.go", "!t.membership.HasQuorum(chunks[index].Receipts)", "false",
			namePackageTest("shard", "TestChunkNeedsReceiptsFromBothVoterSets")},
		{"I1", "a joint configuration needs both majorities",
			"internal/model/cluster/membership.go", "(!m.IsJoint() || hasMajority(m.OutgoingVoters, replicas))", "true",
			namePackageTest("shard", "TestChunkNeedsReceiptsFromBothVoterSets")},
		{"I1", "one receipt of three is no majority",
			"internal/model/cluster/membership.go", "count > len(voters)/2", "count > 0",
			nameScenario("TestWriteIsRefusedWhileOnlyOneReplicaStoresBodies")},
		{"I1", "a body is synced before its receipt",
			"internal/storage/chunkstore/devicefile.go", "f.file.Sync()", "error(nil)", powerLoss},
		{"P1", "a start finishes an interrupted snapshot installation",
			"internal/multiraft/group.go", "finishInstall(host.config.Metadata, id)", "error(nil)",
			namePackageTest("multiraft", "TestPowerLossAfterTheIngestionKeepsTheSnapshot")},
		{"P1", "a log entry is synced before its acknowledgement",
			"internal/multiraft/marker.go", "batch.Commit(pebble.Sync)", "batch.Commit(pebble.NoSync)", powerLoss},
		{"I2", "apply does not wait for a missing body",
			"internal/repair/inventory/missing.go", "err = i.AddMissing(batch, reference.ID, logIndex)",
			"time.Sleep(10 * time.Second); err = i.AddMissing(batch, reference.ID, logIndex)",
			nameScenario("TestApplyDoesNotWaitForBodiesAndRecordsThemDurably")},
	}
}

func listRepairGuards() []guard {
	return []guard{
		{"I3", "apply records a missing body",
			"internal/repair/inventory/missing.go", "err = i.AddMissing(batch, reference.ID, logIndex)", "",
			nameScenario("TestApplyDoesNotWaitForBodiesAndRecordsThemDurably")},
		{"I3", "the periodic scan recomputes the missing set",
			"internal/repair/service.go", "s.tasks.Go(s.runPeriodicScans)", "",
			nameScenario("TestPeriodicScanFindsBodiesThatTheMissingSetLost")},
		{"I3", "a lost file requires a scan",
			"internal/repair/inventory/scan.go", "codec.Marshal(rand.Uint64())", "codec.Marshal(0 * rand.Uint64())",
			nameScenario("TestUnreadDamageIsRefilledWithoutARestart/deleted")},
		{"I3", "a snapshot requires a scan",
			"internal/repair/scan.go", "status.ID, status.SnapshotIndex)", "status.ID, 0)",
			nameScenario("TestBodiesBehindASnapshotAreBackfilledBeforeHealed")},
		{"I3", "unresolved damage makes a replica incomplete",
			"internal/repair/backlog.go", "s.store.Bodies.HasUnresolvedDamage()", "false",
			nameScenario("TestReplicaIsIncompleteWhileADamagedFileIsBeingChecked")},
		{"P5", "the scrub rereads every body",
			"internal/repair/bodyscrub/scrub.go", "\ts.runPeriodicPasses(ctx)", "",
			nameScenario("TestUnreadDamageIsRefilledWithoutARestart/rotted")},
		{"I4", "a fetched body is verified against the receiver's reference",
			"internal/repair/fetch.go", "err := row.Verify(body.Bytes())", "err := error(nil)",
			nameScenario("TestBadBodyFromPeerIsRefusedAndItsHolderRepairs/older_version")},
		{"I4", "a recheck compares with the committed reference",
			"internal/repair/inspection/inspection.go", "isReferenced && err == nil {", "isReferenced && false {",
			nameScenario("TestBadBodyFromPeerIsRefusedAndItsHolderRepairs/another_chunk")},
		{"I4", "a chunk ID is referenced once",
			"internal/shard/chunktable.go", "return 0, object.ErrChunkReferenced", "",
			namePackageTest("shard", "TestChunkIsReferencedOnce")},
	}
}

func listElectionGuards() []guard {
	const checkPath = "internal/multiraft/check.go"
	return []guard{
		{"I6", "a missing or newer marker starts the check",
			"internal/multiraft/marker.go", "group, isMatched, isRolledBack)", "group, true, false)",
			nameScenario("TestWriteOnOneDownNodeIsNeitherLostNorHidden/old_image")},
		{"I6", "the check waits for an absent voter",
			"internal/multiraft/survey.go", "requiredCount := len(voters) - len(voters)/2", "requiredCount := 0",
			nameScenario("TestWriteOnOneDownNodeIsNeitherLostNorHidden/old_image_and_reboot")},
		{"I6", "without every answer, only fenced answers count",
			"internal/multiraft/survey.go", "fencedCount < requiredCount &&", "fencedCount < 0 &&",
			namePackageTest("multiraft", "TestEntryThatCommitsAfterTheAnswersSurvivesAmongFive")},
		{"I6", "the answer of a rolled-back voter does not count",
			"internal/multiraft/survey.go", "case !s.answers[node].IsRolledBack:", "default:",
			namePackageTest("multiraft", "TestAnswerOfARolledBackVoterDoesNotCountAmongFive")},
		{"I6", "a lost write-ahead log is corruption",
			"internal/storage/metastore/store.go", "backoffFileSystem{logs,", "backoffFileSystem{config.FileSystem,",
			namePackageTest("storage/metastore", "TestLostLogBeforeANewerOneIsCorruption")},
		{"I6", "no vote for a log behind the best answer",
			checkPath, "!g.check.state.IsRolledBack() && last.Compare(g.check.answers.best) >= 0", "!g.check.state.IsRolledBack()",
			namePackageTest("multiraft", "TestAnsweredCheckStillRefusesShorterLogs")},
		{"I6", "no vote at all behind the marker",
			checkPath, "g.check.isAnswered && !g.check.state.IsRolledBack() &&", "g.check.isAnswered &&",
			namePackageTest("multiraft", "TestReplicaBehindItsMarkerGrantsNoVote")},
		{"I6", "the check moves past every answered term",
			checkPath, "term := max(state.Term, result.term)", "term := state.Term",
			namePackageTest("multiraft", "TestCheckMovesPastEveryTermThatMayHoldAForgottenVote")},
		{"I6", "empty metadata gets a new node ID",
			"internal/node/identity.go", "cluster.NewNodeID(drawRandom())", "cluster.NewNodeID(uint64(config.Name[len(config.Name)-1])*0x9e3779b97f4a7c15)",
			nameScenario("TestWipedNodeRejoinsUnderANewReplicaID")},
		{"I6", "damaged metadata is quarantined",
			"internal/node/node.go", "errors.Is(err, metastore.ErrCorrupt) || ", "",
			nameScenario("TestNodeWithDamagedMetadataRejoinsByItself/.sst_deleted")},
	}
}

func listMembershipGuards() []guard {
	const transitionPath = "internal/replica/transition.go"
	return []guard{
		{"I7", "a healthy voter is swapped only for a complete learner",
			transitionPath, "t.areComplete(learner)", "true",
			nameScenario("TestDrainedNodeKeepsItsBodiesUntilEveryVoterIsComplete")},
		{"I7", "a member retires until every voter is complete",
			transitionPath, " && t.canReleaseSources()", "",
			nameScenario("TestLostVoterRetiresUntilItsLastCopyIsFetched")},
		{"I7", "bodies stay until their shard has settled elsewhere",
			"internal/repair/deletion/decide.go", "shard.isSettledElsewhere() && shard.HasCompleteVoter", "shard.Replica == nil",
			namePackageTest("repair/deletion", "TestMovedShardIsDeletedOnlyWithAllEvidence")},
	}
}

func listTimeGuards() []guard {
	return []guard{
		{"I5", "an unreferenced body of an open epoch is kept",
			"internal/repair/inventory/view.go", "id.Epoch() < v.oldestOpenEpoch", "true",
			nameScenario("TestUnreferencedBodyIsKeptUntilItsEpochCloses")},
		{"I5", "apply refuses a chunk of a closed epoch",
			"internal/shard/chunktable.go", "!t.state.IsEpochOpen(reference.ID.Epoch())", "false",
			nameScenario("TestUnreferencedBodyIsKeptUntilItsEpochCloses")},
		{"I5", "a recovery removes the members that may have applied lost entries",
			"internal/multiraft/membership.go", " || !slices.Contains(survivors, member)", "",
			nameScenario("TestLearnerThatMissesARecoveryDiscardsItsLostEntries")},
		{"I5", "a peer's report alone deletes no body",
			"internal/repair/inspection/inspection.go", "err = n.rehashBody(ctx, bodies, body.Reference)", "err = n.Store.Bodies.DeleteNow(ctx, bodies.Space, body.ID)",
			nameScenario("TestFalseReportOfABadBodyDeletesNothing")},
		{"I8", "the log, not a body's age, makes it an orphan",
			"internal/repair/scan.go", "page, err = w.inventory.ScanPage(page.Last, isRequired)",
			"page, err = w.inventory.ScanPage(page.Last, isRequired); for index, state := range page.Unreferenced { " +
				"page.Unreferenced[index].IsEpochClosed = state.ID.Sequence() < uint64(time.Now().Add(-10*time.Minute).UnixNano()) }",
			nameScenario("TestIsolatedReplicaDeletesNoBodyHoweverLongItWaits")},
		{"I8", "a leader confirms each read instead of holding a lease",
			"internal/multiraft/group.go", "PreVote: ", "ReadOnlyOption: raft.ReadOnlyLeaseBased, PreVote: ",
			nameScenario("TestDeposedLeaderAnswersNoRead")},
		{"I8", "an epoch that began in the future ends",
			"internal/shard/planner.go", " || age < -maxClockSkew.Milliseconds()", "",
			nameScenario("TestClockJumpsOfHoursLoseNothing")},
	}
}

func listBoundGuards() []guard {
	return []guard{
		{"I9", "the gateway bounds its active requests",
			"internal/gateway/admission/limiter.go", "l.activeCount.Add(1) > MaxActiveRequestCount", "l.activeCount.Add(1) < -1<<40",
			namePackageTest("gateway", "TestWriteOverloadIsRefusedImmediatelyWhileReadsSucceed")},
		{"I9", "the gateway refuses large uploads behind a long queue",
			"internal/gateway/admission/limiter.go", "size > MaxSmallBytes &&", "size < 0 &&",
			namePackageTest("gateway", "TestOverloadByLargeUploadsIsRefusedAtOnce")},
		{"I9", "the gateway bounds its retries",
			"internal/shardclient/retry.go", "elapsed < OutageRetryTimeout ||", "elapsed < time.Hour ||",
			nameScenario("TestMinorityRefusesReadsAndWrites")},
		{"I9", "a group drops the reads that have no waiting caller",
			"internal/multiraft/read.go", "len(q.waiting) >= maxInboxLength", "false",
			namePackageTest("multiraft", "TestAbandonedReadsWithoutARoundAreBounded")},
		{"I9", "a connection bounds its send queue",
			"internal/network/transport/connection.go", "queuedBytes >= maxQueuedBytes", "queuedBytes < 0",
			namePackageTest("network/transport", "TestSendQueueIsBounded")},
	}
}

func listReadGuards() []guard {
	return []guard{
		{"P2", "a gateway accepts an unconfirmed read only with the terms of a quorum",
			"internal/shardclient/confirm.go", "return membership.HasQuorum(quorum)", "return true",
			namePackageTest("gateway", "TestReadFallsBackToReadIndexWithoutConfirmation")},
		{"P2", "a node confirms a listing only with the terms of a quorum",
			"internal/multiraft/confirm.go", "answer.Term == claim.Term &&", "",
			namePackageTest("multiraft", "TestReadIndexesDoesNotConfirmADeposedLeader")},
		{"P2", "a commit notice covers no entry of an earlier term",
			"internal/multiraft/notice.go", " || state.Last.Term != notice.Term", "",
			namePackageTest("multiraft", "TestNoticeCommitsNoEntryOfAnEarlierTerm")},
		{"P2", "a query waits for ReadIndex",
			"internal/replica/handlers.go", "_, err := group.ReadIndex(ctx);", "err := ctx.Err();",
			nameScenario("TestDeposedLeaderAnswersNoRead")},
		{"P2", "only a voter in the leader's term confirms a read",
			"internal/shardclient/confirm.go", "answer.Term == response.UnconfirmedTerm", "true",
			nameScenario("TestGatewayThatReachesBothLeadersReadsNothingStale")},
		{"P2", "a write invalidates its cached rows",
			"internal/replica/machine.go", "defer m.writes.recordWrites(batch, batch.Len())", "",
			nameScenario("TestLeaderServesNoCachedRowAfterAWriteOrASnapshot")},
		{"P2", "a snapshot invalidates all cached rows",
			"internal/replica/machine.go", "m.writes.recordWriteOfAllRows()", "",
			nameScenario("TestLeaderServesNoCachedRowAfterAWriteOrASnapshot")},
		{"P2", "a replica that may be installing a snapshot uses no cached row",
			"internal/replica/rowcache.go", "!r.isLeading()", "false",
			namePackageTest("replica", "TestCachingReaderAgreesWithTheDatabaseAtEveryStepOfAWrite")},
		{"P2", "a repeated request takes effect once",
			"internal/shard/request.go", "if isFinal(result) {", "if false {",
			namePackageTest("shard", "TestLateDuplicateDoesNotDeleteNewerVersion")},
	}
}
