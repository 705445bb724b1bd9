# Session tokens, the audit log and webhooks as packages

`s3/token`, `audit` and `webhook` precede the features that will use them. No request reaches them yet.

## Tokens

Millions of users do not fit in the cluster map, so a token carries its own session.

| Option | Result |
|---|---|
| A signed JWT | The policy and quota are readable, and the session's secret still needs a derivation. |
| One AES-GCM key for each parent, with random nonces | At 20,000 tokens a second, GCM's limit of 2^32 messages is reached in 60 hours. |
| HKDF of the parent's secret with a salt for each token | No such limit, and the same call yields the secret key. The salt is the access key ID. Chosen. |

The holder of a parent key can seal any bytes. So `Open` validates the content, which is fuzzed behind the cipher, and refuses an unknown field in place of skipping a restriction.
A subject may not contain a slash: under `home/${subject}/*`, the user `alice/private` would otherwise be inside `alice`.

With the largest policy, one core of a heavily loaded host issued 33,000 tokens a second and opened 48,000 (`go test ./internal/s3/token -bench .`).

## Audit log

A channel of records bounds their number and not their size, and leaves all encoding to one goroutine. Each caller therefore encodes its own line, for 4 µs,
and appends it to a buffer that is bounded in bytes. The writer swaps that buffer for an empty one.

A counter of drops in the metrics is gone after a restart, so the log itself gets an `audit:Dropped` line. A short write needs care: its fragment must not swallow the next line,
and a record that lacks only its line break is still read. The property test cuts writes at those positions, and requires that the lines which parse plus the counted drops equal the calls.

Rotation is by rename and `Reopen`. Rotation by size inside the process would repeat what logrotate does.

## Webhooks

The feed is the queue, so the package has none: `Deliver` returns, and the caller advances its cursor or tries later. A 4xx is retried like a 5xx, because a receiver
that is misconfigured for an hour must not lose events.

- Signatures follow Standard Webhooks, for which receivers have libraries. The ID is a hash of the body, so a new leader repeats a message under the same one, if it forms the same batch.
- AWS's manual has said both to pad sequencers on the left and on the right. A fixed length satisfies both.
- `http.Client` follows redirects, and puts the URL, which may hold a token, into its errors. The transport is used directly.
- A gap has an empty `Records`, so a receiver that loops over the records neither fails nor sees a change.
