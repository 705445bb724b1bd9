# A snapshot repeated under write load

**Found by** an independent test of the core.

**Symptom.** A lagging voter installed a snapshot, and the leader sent it another at once.

**Cause.** The leader kept its log for a member during the transfer, and while it replicated. Between the two, Raft probes the
member until its acknowledgement arrives, and one applied entry in that interval truncated the log. A transfer that outlasted
262,144 entries lost them too, and could repeat for ever.

**Fix.** The leader keeps every entry after the snapshot's index while the transfer runs, and for 262,144 more entries after it
unless the member has caught up. A transfer without progress ends after two minutes, which bounds the log.

**Test.** `multiraft.TestSnapshotUnderWritesIsSentOnce`.
