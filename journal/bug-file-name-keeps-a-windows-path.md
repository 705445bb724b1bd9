# `${filename}` keeps a Windows path

Open, by choice. **Found by** an independent test of the clients: the file name `C:\Users\anna\a.jpg` becomes part of the key, while AWS documents that it uses only `a.jpg`.

**Cause.** The name is cut only at a slash.

| Option | Assessment |
|---|---|
| Cut at a backslash too | `a\x.jpg` and `b\x.jpg` are different files on Linux and macOS, and both releases give them different keys. After an upgrade, one would overwrite the other without an error. |
| Cut only after a drive letter | `C:\a\x.jpg` and `C:\b\x.jpg` would then overwrite each other. |
| Keep the name | Chosen. A longer key loses no data, and the response's `Location` shows it. The manual lists the difference. |

**Test.** `s3api.TestKnownIssueFormKeepsAWindowsPath`, which is expected to fail.
