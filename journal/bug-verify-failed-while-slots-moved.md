# `verify` failed, or skipped fragments, while slots moved

Found by an independent test of healing: with drains that were canceled, 9 of 395 runs of `verify` failed on a healthy cluster, and others reported 77 to 277 missing copies.

## Causes and fixes

| Symptom | Cause | Fix |
|---|---|---|
| `UNREAD` | A cursor stayed failed if the final map gave its node as many slots, as after a move and its reversal. | It starts again, up to eight times. |
| `missing` | The holder read its slots before the rehash, and deleted its fragments during it, once its successor had rehashed them. | A page with a bad fragment counts only if the slots are unchanged afterwards. |
| A shard's fragments were not read | A node lists its replicas, and then their stripes. A replica that was removed in between was current and had no stripe. If it was the newest, the shard had no holders for that observation. | The newest current replica that has stripe state counts. |

The second cause reproduces the tester's symptom with no fragment lost. The third was found by repeating the first one's test, which read half of the fragments in 13 of 50 runs and in none of 75 after the fix.
It also hid the holders from `status`, `wait-healed` and `ok-to-stop` for one observation.

The tester also saw `AT RISK` with "cannot confirm that it has every fragment" just after `verify` had passed, at a load average of 200. A holder confirms only if its census ends within one second, while `verify` allows two minutes for a page.
That is the known issue of `known_coding_report_test.go`, by reading; it was not reproduced separately.

## Tests

`TestVerifyRereadsASlotThatReturnsDuringAStep`, `TestVerifyFollowsASlotThatMovesDuringItsRehash` and `TestReplicaRemovedDuringItsReportHidesNoHolder`.
