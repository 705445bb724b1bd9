# Four inputs were on the wrong side of "ignored or refused"

They were found by sending the same requests to releases 0.3.0 and 0.4.0, including each GET and HEAD of boto3's model with each of its parameters.

| Input | Was | Cause | Now |
|---|---|---|---|
| Public GET of `a.jpg?session=7f3a` or `?events=1` | 501; 200 in 0.3.0 | One list of subresources served buckets and objects. | Those of buckets are ignored on an object. The ones that SigV2 signs stay refused, as in 0.3.0. |
| ListBuckets with `bucket-region=eu-west-1` | Every bucket, each with the region `us-east-1` | The filter counted as an unknown parameter. | It filters. A refusal would also have been safe, but fails `us-east-1`. |
| `PUT /videos?x-kavrel-prefix-depth=2`, `PUT /photos/a?x-kavrel-acl=private` | 200 without that effect, in 0.3.0 too | Every `x-kavrel-*` name passed as if it were hoisted to a header, which only `x-amz-*` is. | Each extension is a parameter of its operation, and gets 501 elsewhere. |
| CreateBucket with `public-list` for a bucket that has `public-read-objects`, and the reverse | 200 without that effect | The comparison asked only whether both can be listed. | 409 unless setting the ACL would change nothing, so `public-read` still matches both. |

A first version of the third fix would have refused every SigV2 URL for GetObject, because an operation with an unsigned parameter counts as ambiguous.
`x-kavrel-acl` only adds a response header, so it is exempt.

The tests are in `s3api/ignored_input_test.go`, and `s3api.TestCreateBucketConfirmsOnlyTheACLThatTheBucketHas`.
