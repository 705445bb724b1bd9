# The admin address had no TLS by default

Found by code review. Without TLS, an observer can read answers and copy a console login, which can only read. Changes are signed with a nonce, and
secrets are encrypted. `/metrics` named buckets without a key.

The first decision was to change nothing, because the default address is on loopback. That was wrong: `deploy/Dockerfile` set `:13000`, and
`deploy/kubernetes.yaml` put it in a Service. A certificate did not close it either, since the port also accepted plain HTTP for everything.

## Options

| Option | Result |
|---|---|
| A self-signed certificate | Browsers and scrapers cannot verify it. |
| A key for `/metrics` | Every scraper would need the root key, the only one that the admin address knows. |
| Start anyway, and refuse commands from other hosts | No cluster stops at its upgrade, but the operator learns of it at the first remote command, perhaps during a failure. |
| **Refuse to start, and give probes and scrapers their own address** | A rolling upgrade stops at its first node, with the three ways out in the message. |

With a certificate, plain HTTP from another host reaches only the probes and metrics. Loopback clients keep plain HTTP, because a certificate seldom names `localhost`.

## Bucket names

Labelling by bucket ID would hide the names, but break every dashboard, also on loopback. So a node names buckets only while no other host can read its metrics, or
with `--metrics-bucket-names`. Otherwise all buckets share the label that already existed for those beyond the 200th, and sums stay right. The decision is per node, not per
connection, so one collector serves both addresses.

## Tests

`TestAdminAddressBeyondLoopbackNeedsTLSOrItsFlag` and `TestDeploymentFilesExposeProbesButNotTheAdminAddress` in `cmd/kavrel`,
`scenarios.TestOtherHostsNeedTLSOnTheAdminAddressOfANodeWithACertificate`, `operations.TestMetricsNameBucketsOnlyWhileNoOtherHostCanReadThem`.
