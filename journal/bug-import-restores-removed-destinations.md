# An import restored removed webhooks and remotes without naming them

**Found by** an independent test of the operator's tools. It removed a webhook and a remote, and imported an earlier export. The plan named only a bucket.
Both records returned with their secrets, and the removed receiver got the key of the bucket's next object. A rehearsal of a restore would likewise notify the production receivers.

**Cause.** Webhooks and remotes were added to the map and to `importMap`, but not to the import's plan, nor their settings to the comparison of buckets.

| Option | Assessment |
|---|---|
| Only name them in the plan | An operator who needs the bucket could not refuse them, and `--yes` reads no plan. |
| Never restore them | A webhook's secret exists only in the map, so its receiver would have to change. |
| Restore those that `--restore-destinations` selects | Chosen. Access keys have the same rule, for the same reason. |

The admin server removes the others from the export before it proposes the import, with the notification rules and replications of the added buckets that name them. So the log entry is unchanged.
The plan shows only a webhook's origin, because its path may be a secret. It also names an existing destination to which an added bucket will send.
The comparison of buckets now includes notifications, replication, the replica role and the undelete period.

**Cost.** An import changes no existing bucket. So a bucket that was added without its subscriptions must get them by PutBucketNotificationConfiguration and `replication add`.

**Test.** `TestImportRestoresWebhooksAndRemotesOnlyOnRequest` in `cmd/kavrel`.
