# A gateway decided from a read, and committed the decision later

An independent test of the core raced PutObjectAcl with the owner's grant against a PUT with `public-read`. In 30 and 35 of 300 rounds it got 200 with the ID of a version that stayed public.
An independent test of the clients paused a node during changes of a bucket. In 10 of 10 rounds it then refused a copy from a public source, and announced a deleted lifecycle rule.

## Causes and fixes

Every read that precedes a write of an object was then examined.

| Read | Fault | Fix |
|---|---|---|
| The version's ACL, in PutObjectAcl | The decision applied to whichever version was current at the commit. | From cluster version 5 the command carries a rule, which the shard resolves from the row. Until then the gateway resolves it. |
| Whether the bucket publishes the key, there | A newer policy was missed. | The command commits only under a record that agrees, and otherwise gets 503. |
| The ACL of a copy onto itself | A replaced `private` came back. | The shard already kept the current one, so the gateway no longer adds what it has read. |
| The bucket of a copy's source | A denial by the local record was final. | The source is looked up in a fresh map first. |
| The lifecycle rules, for `x-amz-expiration` | They came from the record before the commit. | The request keeps the record under which it was proposed. |
| The default encryption | A node that had missed it stored a version that does not report it. | 503, as for public access |
| The record that enables object lock | The request took it without a new authorization, so a Deny that came with it was skipped. | It is authorized again. |

The other reads are safe. A part and a completion read attributes of their upload that never change, and a copy takes one version of its source as a whole.
A change of tags repeats its check under each newer record, and the check before a body can only refuse.

Sending the row's sequence and revision, and repeating after a change, would have worked too. But a busy key could starve it, and it keeps the query that the rule saves.

## Tests

`s3api.TestObjectACLIsDecidedByTheVersionThatItChanges` and the others in `concurrent_change_test.go`

**A fault of the fix,** found by an independent history check in 19 of 304,985 operations. A second read named the delete marker in a 404, so a repeated call could name a later marker
than its first result. Removing that read failed a full run, because `TestACLOfADeleteMarkerSetsItsHeaderOnlyOnA404` requires `x-amz-delete-marker`. The read now sets only that header,
which a repeat can still lack once the key has been written again. The refusal has no version ID, as that of tags has none. `TestRefusedACLNamesNoDeleteMarker` shows it.
