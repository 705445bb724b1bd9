# Settings were misread silently

Found by independent tests of access control and of the operator's tools; the last three rows by a review of every flag's type.

## Cause and fix

| Input | Former meaning | Now |
|---|---|---|
| `--body-dir "/a, /b"` | A directory ` /b` under the working directory | Trimmed. Other separators, quotes, `~` and `$` are refused in every directory flag. |
| `--s3-domain "a, b"` | `b` never matched, so the first segment of a key named the bucket. | Names in lists are trimmed. A scheme, port, wildcard or other separator is refused. |
| `--expires-in 6M` | Six minutes, because the text was lowercased | Refused. |
| `1 30m` | 130 minutes | Refused. |
| `400Mb/s`, `scrub-rate 0.5` | Bytes instead of bits; zero, which pauses the scrub | Refused. |
| `--shards 0720` | 464, in octal | 720. |

A node refuses to start while the misread directory exists, because it would start without the bodies there.

## Tests

`TestListsAndNumbersMeanWhatWasTyped`, `TestByteSize` and `TestDuration` in `cmd/kavrel`.
