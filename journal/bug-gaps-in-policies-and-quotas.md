# Gaps in policies and quotas

boto3 sent every kind of object request from one user's session to another user's prefix: copies, part copies, foreign version and upload IDs, listings with
foreign markers, bulk deletes, forms and presigned URLs. Each was refused. Usage equalled a full listing after eight clients had mixed writes, parts, aborts and
changes of versioning while the count began. The faults were all where two features meet, and were found by reading and then repeated.

| Fault | Cause | Fix | Rejected |
|---|---|---|---|
| A session read outside its own policy. | The bucket allowed `Principal: *` if `aws:userid` was the session's key. An Allow for everyone skipped the session policy, since an anonymous caller has it too. With that condition, it does not. | Outside its policy, a session is evaluated as anonymous. | Denying it everything there: a signed read of a public object would fail where an unsigned one works. |
| `standard_ia` passed a Deny on `STANDARD_IA`. | The operation accepted any letter case, and the condition compared the header as sent. | Conditions see the letter case of AWS. | Refusing other cases, which clients could send before. |
| GetObjectAttributes gave the size and digests under a Deny of `s3:GetObject`. | It needed only its own action. AWS needs both. | It needs both. | |
| A policy of a `--replicate` key was stored and not enforced. | A source's call was authorized for the resource `BUCKET/`, whatever keys and settings it carried. | Such a key takes no policy, and a session with one cannot replicate. | Authorizing each key: the same call can replace the replica's policy and lifecycle rules. |
| A replica with another name denied every request, even to the root key. | Its source's ARNs were renamed as plain text, which missed `photos\/`, as PHP writes it. A stored policy that names another bucket denies everything. | Decoded JSON strings are renamed. | |
| One node admitted concurrent uploads above a quota. | Running uploads were counted in an entry of a cache of 4,096 prefixes. Other users' uploads evicted it, in 5 of 5 runs of the test. | An account in use is also held in a map, which the running uploads bound. | A larger cache: a node sees millions of users. |
| `s3:ListAllMyBuckets` listed nothing under the usual policy for home directories. | Each bucket had to pass HeadBucket, which a condition on `s3:prefix` never does. | Only the key's flags filter the list. | |
| An import needed `s3:CreateBucket` at the remote. | The export borrowed an action for its flag, and with it its name. | It needs `s3:GetBucketVersioning`, which it reveals. | |
| The audit log did not show who had exported all secrets or made a console link, nor the key of a replicated write. | Only changes were logged, and that key is in the body. | They are logged. | |
| `remote add` took a Kavrel cluster for another S3 store if the key had a policy for one bucket. | The probe needed `s3:ListAllMyBuckets`, and other stores answer it with the same refusal. | Every key may ask for the cluster's ID. | |
| The audit log had the operation `Unrouted` for a wrong signature or an expired session. | Authentication precedes routing. | The record looks the route up itself. | |

## The stated excess omitted the retry interval

One schedule failed three of four runs: a healed cluster admitted an upload beyond the quota. A reading had failed 1.5 s earlier, and a node asks again only after 5 s,
so that not every upload waits 2 s for a shard that is down. The first answer was to state those 5 s in the manual, and to begin the simulation's check after them.
Now a node asks during the interval too, with a timeout of 200 ms, and the check waits for nothing. That delays uploads by up to two such readings while a shard has no majority, where they
had waited 2 s of every 7. A reading that returns after 200 ms still counts as a failure until the next long one.
