# Safety review

## Problem

The read path, the start-up check and several fast paths had been checked only by their authors and by random fault
schedules. This review, by a model that had not written them, tried to construct counterexamples from the code.

## Faults found

| Fault | Cause | Fix | Test that failed before |
|---|---|---|---|
| Metadata opened with a gap in its history. | Pebble replays the logs that it finds. | An empty record file for each log. | `metastore.TestLostLogBeforeANewerOneIsCorruption` |
| A group of five voters, which is the control group, lost an acknowledged write. | A restored voter accepted three answers. The absent leader then committed with that voter's forgotten acknowledgement and with one of the three, which had answered before it received the entry. | If a voter is absent, the others leave the leader's term before their answers count. | `multiraft.TestEntryThatCommitsAfterTheAnswersSurvivesAmongFive` |
| Version IDs and attempt IDs were reused after a recovery. | They came from the log index alone. | The membership generation is added, shifted by 39 bits. | `shard.TestSequencesOfLostEntriesAreNotReused` |
| A recorded admin change could be repeated for 15 minutes, on any node. | The signature was the only check. | A single-use nonce of the receiving node. | `admin.TestRecordedChangeIsAdmittedOnceAndOnOneNode`, written with the fix |
| `verify` under load called a new write missing. | It waited 0.6 s for a body that backfill leaves alone for 1 to 2 s. | It fetches the references in their grace period, and only those. | `TestVerifyDoesNotReportAWriteThatJustSkippedAReplica` |
| A group stayed without a leader, and `node skip` had no effect (1 of 500 simulated schedules). | The voter with the longest log answered a check and then failed permanently. Having answered, it was not listed as awaited. | It is listed again when its probes fail. | `multiraft.TestVoterThatAnsweredWithTheLongestLogAndCrashedIsAwaited` |
| A deposed leader could have a stale read confirmed. | It read its membership after the query, so that could belong to a later term. | The membership is read before the term. | None: the handler must stall for a whole membership change. |

## Options for the lost log

| Option | Verdict |
|---|---|
| A chain of sync counters in distinct keys | One more key in each commit, and blind to a log without a Raft write. |
| A record that is synced when a log is created and removed | Two more directory syncs in each rotation, which blocks commits. |
| An unsynced record, and a directory listing that includes recorded logs | Chosen. Pebble syncs the directory before it relies on a newer file, and opens only the logs that it needs, so a stale record raises no alarm. |

A rotation gains one file creation, one rename and one removal. Their cost was not measured.

## Options for five voters

Three voters are not affected, because both others answer and one of them is the leader. Waiting for all four would stop the
control group after a power loss with one node down. Treating the replica as rolled back would do the same. The fence costs
one more round of probes, after up to 3 s for the silent voter, and one more election.

## A recovery moves the epochs backwards

The survivor's epoch and remembered requests can be older than those that the lost replicas and the gateways have seen.

- **Chunk IDs are not reused.** Beside the epoch, an ID has a timestamp and 64 random bits.
- **The survivor collects nothing wrongly.** It deletes by its own applied state, which never moves backwards. A chunk that was
  stored for the lost history is refused for its epoch, and later for its receipts.
- **A request still applies at most once.** Its effect and its remembered result are one entry, so both survive or neither does.

`TestRecoveryToAnEarlierEpochKeepsEveryReferencedBody` passed without a change. The remaining suspect was a learner that is down
during the recovery, has applied lost entries and stays a member. Three versions of a test for it passed, and the reason was
a fault too:

| Fault | Cause | Fix | Test that failed before |
|---|---|---|---|
| A recovered group kept one voter while its survivor lacked a body. | Voters were added by planned moves, which wait for every rebuild, and that rebuild lasts until a write-off. | Groups of fewer than three voters grow during a rebuild. | `TestRecoveredShardRegainsItsVotersWhileABodyIsLost` |
| With that fixed, the returning learner deleted its copies of three live bodies. | It kept its replica ID and its state, in which their epoch was closed. | A forced membership keeps only the members that answered. | `TestLearnerThatMissesARecoveryDiscardsItsLostEntries` |

## The admin address without TLS

A console login sent the root key as plain text, after a check mark.

| Option | Verdict |
|---|---|
| Challenge and response in the page | Plain HTTP pages have no `crypto.subtle`, so it needs a SHA-256 in JavaScript. Whoever can alter the page still reads the key as it is typed. |
| A single-use link from a signed command | It needs state on one node, and protects nothing more: whoever records the link also records the session cookie. |
| A link that the command signs offline, valid for 15 minutes | Chosen. The key never enters the browser, and outside a secure context the page has no field for it. |

Queries keep working without a nonce. Every operation that changes the cluster needs one. A recorded query is valid for the
15 minutes of its signature, cannot be altered, and returns a newer answer to a question whose answer the recorder has already
read. The export, which is the only query with secrets, is encrypted. A repeated verification page or profile costs the node
work. A nonce for each query would double the requests of every poll, and would break `status` behind a load balancer.

A node that is cut off accepts a revoked key until it gets a newer map. Refusing all keys there would stop traffic whenever the
control group is down, so `key revoke` fails with the node's name instead.

## Read without finding a fault

- **Read confirmation.** A voter withdraws its term before it queues a vote, and reports none during its check. Learners and
  replaced replica IDs are in no quorum. A leader proposes a membership change only after it has applied the previous one, so
  no other replica is more than one change ahead of it.
- **Commit notices** are delayed or lost messages to Raft.
- **Configuration changes** are applied without a sync. The write that appends a change also stores a commit index at or after
  the previous change, so a restart is at most one change behind.
- **The CBOR fast path** has a differential property test and a fuzz test, and leaves all other input to the library.
- **Staged direct I/O** holds its slots until the call returns, and resumes after a short transfer.
- **Raw socket calls** run inside `RawConn`, which holds the descriptor, and handle `EAGAIN`, `EINTR` and short writes.
- **Syncs and holes.** A segment is retired after a failed sync. Garbage rows are durable before a hole is punched.

## Changes to fault tests

| Change | Verdict |
|---|---|
| Setup of `TestAnsweredCheckStillRefusesShorterLogs` | As strict: it fails without its guard. |
| Placement for the control outage | As strict: the assertions are the same, and only an unsuitable setup is repeated. |
| Verification after silent damage | It was weaker: a short schedule with any silent damage ignored its first `verify`, so it could not notice a premature `wait-healed`. It has been replaced; see below. |
| Last write of `TestEntryThatCommitsAfterTheAnswersSurvivesAmongFive` | The test was wrong, and failed 6 of 1,800 runs: the restored voter ends its check with a new term, as designed, which deposed the leader during that write. No entry was lost in the 19 failures that were examined. The test now first reads the entries from that voter, which is one more assertion, and still fails without its guard. |
| End of the full-disk fault | No assertion changed. The cluster gets the supervisor's interval and one measurement of free space longer. |
| Skipped schedules | Right: a real process has exited by then, and the match is narrow. The history of such a schedule is not checked, so it counts as not run. |
| Skipping after a panic in a log rotation | The test was wrong: Pebble panics in `rotateWAL` when the last sync of a log fails, so 2 of 1,000 schedules failed on an intended exit. The wider rule was slightly weaker, because it also matched a node that outlived a failed sync and panicked at a later rotation. The fault now fails the schedule unless the node exits within 1 µs of simulated time, and a failed schedule is never skipped. With the exit removed, 9 of 40 schedules fail that check. |

### The first verification

Before it waits for the status, a short schedule reads each indexed body from a clone of the disks. A copy is silently
damaged if its bytes are wrong and either a fault changed that range of that file, or it is a hole or a deleted file on a node
whose metadata was rolled back or damaged. The first verification may report only those copies, and the second none. A copy
that the node had already found bad is not indexed, so the status must account for it.

| Product | Failed schedules, ignoring the first verification | With this rule |
|---|---|---|
| Unchanged | | 0 of 1,000, and 2 skipped |
| The reference scan records no missing body | 31 of 100 | 69 of 100 |
| Every replica reports that it has all bodies | 16 of 300 | 12 of 300 |

The last row shows no gain: that defect also made the second verification premature, so the old rule noticed it too.

## Remaining limits

- A damaged tail of the newest log looks like a power loss, and is left to the marker and the start-up check. A snapshot that was
  ingested after that tail survives it.
- About 2 in 1,000 schedules end with a panic of Pebble after an injected sync error. They are skipped, so their histories are not checked.
- Without TLS, a recorded admin query can be repeated, and a recorded console session can read the overview.
- A recreated shard starts at epoch 0. Bodies of its earlier life that a node still has stay on disk until the shard leaves that
  node or reaches their epoch.
- A recovery trusts that an answering member has applied nothing that the best log lacks. A member could have, if it learned a
  commit index from a leader without receiving any entry of that leader's term. This was reasoned, not reproduced.
