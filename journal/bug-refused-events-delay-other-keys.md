# Each refused event delayed other keys by 5 s

**Found by** an independent test of webhooks and replication.

**Symptom.** After a receiver had refused 60 events with 400, the first attempt for another key came after 288 s. A prefix over its quota at a replica did the same.

**Cause.** Three consecutive failures count as an outage, which sends one probe every 5 s. The probe was always the oldest waiting event.

**Fix.** The statuses 400, 409, 413, 415 and 422, and the quota of a replica with a limit for prefixes, concern one event and start no outage. For any other failure, such as
a receiver that answers 500 for some files, every second probe takes the newest untried event. A full window skips all but its 64 newest keys, so that the pass reaches the end of the queue.

| Option | Verdict |
|---|---|
| No answer counts as an outage | A receiver with a dead database or a wrong secret would get its whole backlog every 5 s. |
| A full window keeps only the probed event | With 3,000 refused events, each failed probe of a newer one cost another whole pass. |

**Cost.** A receiver that answers 400 to everything gets its backlog again in each pass. In an outage, each queue reads up to 1,024 events every 10 s.

**Tests.** `TestInvalidMessagesDelayNoOtherKey`, `TestFullPrefixOfAReplicaDelaysNoOtherPrefix` and `feed.TestRefusedEventsDelayANewerKeyByFewProbes`.
