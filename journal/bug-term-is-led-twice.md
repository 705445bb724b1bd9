# A node led one term twice

**Found by** an independent test of the core.

**Symptom.** A node's metadata disk stalled while it won an election, and it crashed after sending a few entries. It then won the
same term again. A follower kept the earlier entries, whose terms and indexes matched, and up to 30 of 1,000 acknowledged PUTs got 404.

**Cause.** With asynchronous storage writes, the Raft library sends vote requests at once, and two peers' votes are a majority without
the candidate's own. So the leader's term was not durable. Its marker matched after the crash, and nothing advanced the term.

**Fix.** Vote requests are sent with the responses of the write that holds their term. Delaying only the answers would keep the two
syncs parallel, but a vote that was granted for an unsynced log could then reach the restarted candidate, whose log is shorter.

**Cost.** An election takes one more log sync.

**Test.** `multiraft.TestCandidateRequestsNoVoteBeforeItsTermIsDurable`.
