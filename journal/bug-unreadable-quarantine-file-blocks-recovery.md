# One unreadable quarantine file blocked every recovery

**Found by** reading, and shown by an independent test of the operator's tools.

**Symptom.** With a file of garbage in `quarantine/`, `cluster recover` failed for every group. It offered `--ignore-quarantined`, which also gives up the intact files.

**Cause.** The node answered with one error for its whole list.

**Fix.** From version 5 on the list has an entry for such a file. It blocks only a plan for the group in its name, or any plan if the name has none, and the error says
how to give up that file alone. Skipping the file was rejected: the error may be temporary, and the file may have the newest writes.
A node without a map still answers with an error, because it cannot tell whether its caller knows such entries.

**Test.** `TestUnreadableQuarantineFileBlocksOnlyTheRecoveryOfItsGroup`.
