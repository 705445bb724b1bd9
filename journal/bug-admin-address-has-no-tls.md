# The admin address has no TLS by default

Found by code review. Not changed, because no default exposes it: the address is on loopback, and the container image publishes no port.

An operator who moves it to a network without `--tls-cert` lets an observer read answers and copy a console login, which can only read.
Changes are signed with a nonce, and secrets are encrypted. `/metrics` names buckets without a key.

| Option | Why not |
|---|---|
| Refuse another address without a certificate | Probes and Prometheus need the address, so every such cluster would stop at its upgrade. |
| A self-signed certificate | Browsers and scrapers cannot verify it. |
| A key for `/metrics` | Every scraper would need the root key, the only one that the admin address knows. |
