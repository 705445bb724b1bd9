# One function authorizes

## Problem

A table gave each route one of twelve permissions, and 16 further checks in 11 handler files read key flags or public settings themselves.
A Deny, a condition or a session would have had to reach each of them. One had been missed already: the gateway repeated a write under a
newer bucket record without authorizing it again. So a `--no-delete` key could set tags that a lifecycle rule selected, if the rule arrived between the check and the commit.

## Design

`policy.Authorize(principal, action, resource)` decides everything. Key flags and public settings compile to statements, and policy documents parse to them.

| Question | Options | Choice |
|---|---|---|
| Flags distinguish cases that AWS's actions do not: overwriting, ending a hold, another key's upload, HeadBucket with a prefix key | Private condition keys; actions of our own; cases that share AWS's name | Cases. A document that names `s3:PutObject` covers all of them, as on AWS, and only flags tell them apart. |
| When to compile a key | A cache by key; at each call | At each call, into a buffer on the stack: 100 ns and no allocation. A cache would need a bound and invalidation. |
| A key's scope | ARN patterns; two lists | Lists. Patterns would be the product of buckets and prefixes, and need escaping. |
| An object's ACL is known only after the read | A second function; a value for "unread" | The value. The zero value is `private`, so a caller who forgets it publishes nothing. |
| DeleteObjects names no resource before its body is read | Skip the check; an action that any matching Allow admits | The action, so a read-only key still gets 403 for the whole request. |

A command carries its request as an `Authorizer`, which the gateway asks before each proposal. A refusal there is a 503, because an earlier proposal may have committed.

## Documents

The parser and evaluator cover Allow and Deny, `NotAction`, `NotResource`, wildcards, two variables, and conditions on the request. A session policy with a variable and an address
condition takes 750 ns and three allocations (`go test -bench . ./internal/s3/policy`, on a shared AMD EPYC).

S3 uses the parser, but accepts only documents that reduce to public prefixes, which is all that a bucket's record keeps. The fuzz test checks that such a document and its prefixes decide alike.

Where AWS accepts input that then has no effect, the parser refuses it: a variable without `Version` 2012-10-17, an action that matches nothing here, an operator of the wrong type.
In a Deny, each would fail open. As on AWS, a variable without a value matches nothing, a negated operator holds for an absent key, and a substituted `*` is literal.

Matching backtracks only to the latest `*`, so it is bounded by tokens times characters, and a policy has at most 256 wildcards and variables. A final `*` is not counted:
policies with several hundred prefixes were accepted before, and backups hold them.

Before S3 accepts more, it must keep parsed documents, look up the bucket before it allows a key, and check the object's ACL in each read that a policy could open to everyone.
A form must give its fields as `Request.Header`. A subject that contains `/` reaches into another's prefix, so its issuer must refuse one.
