# Observations that were not reproduced

None of these shows a defect in the code, so none has a test or a place among the known issues. They are kept for whoever sees one again.

| Observation | Evidence |
|---|---|
| A failed node near peak load gave other nodes' clients 503. | The test machine's memory is the suspected cause. Nine later runs at 70 to 100% of the peak did not reproduce it. |
| A wiped node of 1,000 never returned in one run. | Its log was not kept, so the fault may be the machine's. Keep every node's log of a run at scale. |
| No urgent batch started for 5 s. | The [division of chunks among receivers](repair-scheduling.md) can do that. |
| [1,857 third copies](slow-uploads.md) were left to repair. | A slow voter can do that. |
| Clients [retried for 13 s](scale.md#open) after a link was restored. | TCP's backoff can do that. |

The last three runs do not show their cause.
