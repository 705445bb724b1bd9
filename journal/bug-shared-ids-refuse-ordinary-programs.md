# The rule for shared IDs refused ordinary programs

## Problem

[The rule](no-success-on-a-guess.md) was checked for wrong answers, but hardly for needless refusals. Real clients were therefore run on three processes of it and of ff7e82e,
behind a relay that lost the first response to each write, sent it twice, or delivered it after the program had ended. boto3, the AWS CLI and the CRT client had one effect each. These did not do as well:

| Program | ff7e82e | With the rule | Cause |
|---|---|---|---|
| `rclone copy` of 11 MiB, each first response lost | 5 s | Still running after 100 s, with an open upload | rclone replaces its SDK's `User-Agent`, so each retry of CreateMultipartUpload got 503. By its source, aiobotocore was missed too: it sends `botocore/` in lower case. |
| pyarrow's `write_to_dataset` in four forked workers, versioned bucket, no fault | 0 errors | 3 of 4 fail | Each worker writes the directory marker with the same ID in the same second. |
| A later worker that deletes one file there | succeeds | fails, until the record is dropped | The refused retries were recorded, so no first attempt could start a call. |
| 60 `delete_file` calls in a pool of four, no versioning, no fault | 0 errors | 2 fail | Each call writes the marker again. A worker that lags repeats an ID after the row's sequence has changed. |

Reading the code showed a fifth. After one successful retry, each equal first attempt got 200 without an effect and prolonged the record. A forked job that rewrites
an unchanged object more often than records are dropped would never renew its date again, and a lifecycle rule would expire it.

## Changes

- A PUT's outcome has the current version's content and attributes, not its sequence. A write of the value that a key has is right whoever wrote that value.
- A refused request is not recorded, and so equals a lost one.
- A retry stops new calls for 30 minutes, not for the life of the record. Its call's first attempt then has the limit that a dropped record gives it anyway.
- Equal calls share the version of a directory marker. That is the only success which is not exact: two calls leave one empty version instead of two.

The pool then had no error in either bucket, and rclone took 5 s.

## Options that were rejected

| Option | Why not |
|---|---|
| Execute an equal PUT of a marker again | A retry would create a second version. |
| Let equal calls share any version | One caller could delete the other's data by its version ID. |
| Let an equal outcome count for only ten minutes | It bounds the stale date too, but then refuses the job until the record is dropped. |
| At version 3, tell forked calls apart by their signing time | A refused first attempt sets the bit that lets the late first attempt of another call execute again. Without a proxy's ID, such calls stay refused until the upgrade ends. |

## Tests

`clients.TestPoolOfForkedWorkersSharesADirectory`, `TestRcloneFinishesAnUploadThatLosesEachFirstResponse`, `shard.TestPeriodicCallsWithASharedIDTakeEffectAgainAfterARetry` and
`TestRefusedRetryWithASharedIDDoesNotRefuseTheNextCall`. The retry model has 600 more histories for each operation, with long pauses and another client that writes the same value.
