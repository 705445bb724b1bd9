# `cluster recover` could choose a log that lacks applied entries

**Found by** code review.

**Symptom.** Not seen on a running cluster. A leader of term 3 commits entries of term 1, and an append that ends before its own entry
tells one member so. Another member still has entries of the deposed leader of term 2 at those indexes. If only these two survive, the second
ranks higher. Committed writes were then lost although a survivor had them, and the first member stayed in the group with another state.

**Cause.** Raft's ranking by the last entry finds every committed entry only among a majority.

**Fix.** A report has the terms of the replica's log from its applied entry on. The plan chooses among the survivors whose log has every
entry that any survivor has applied, and removes a member that has applied an entry which the chosen log lacks. If a quarantined log replaces the
unapplied entries, it also removes the members that have applied more than the chosen one. A quarantine file has the terms too. Its log is not used if
it lacks an entry that a survivor has applied, unless it has a later membership or has itself applied one that the chosen log lacks.

**Cost.** A report reads a few log entries if the replica has unapplied entries of several terms.

**Remaining.** Reports and quarantine files of earlier releases have no terms, so only indexes are compared with them. A quarantined log
with a lower last term than the survivor's is never used, even if it has applied more.

**Tests.** `multiraft.TestOutlineShowsAnAppliedEntryThatALogOfAHigherTermLacks` reaches the state by delivering those appends to real replicas;
no simulated network fault has produced it. `health.TestRecoveryChoosesALogWithEveryAppliedEntry` and its neighbors check the plan.
