# Expired access keys filled the cluster map

Keys share 16 MiB with buckets, and nothing deleted an expired one. An application that issues short-lived keys so made `key create` and CreateBucket fail under `HEALED`.

The control leader now deletes up to 4,096 expired keys a second. Its own clock only starts that. A new reading of the voters' clocks decides, and apply compares each key again, since an ID can be imported anew.

| Option | Why not |
|---|---|
| Leave expired keys out of the limit | Every node would still hold them, without a bound. |
| Keep them for a day, so that `key list` shows them | A day of short-lived keys can fill the map too. Their requests already got the answer for an unknown key. |
| Revoke them | Tombstones are bounded, and these would displace real revocations. |

**Test.** `scenarios.TestExpiredKeyIsDeletedOnlyByTheClocksOfAMajority`.
