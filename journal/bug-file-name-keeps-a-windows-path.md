# `${filename}` keeps a Windows path

**Found by** an independent test of the clients: the file name `C:\Users\anna\a.jpg` becomes part of the key, while AWS documents that it uses only `a.jpg`.

**Cause.** The name is cut only at a slash.

| Option | Assessment |
|---|---|
| Cut at a backslash too | `a\x.jpg` and `b\x.jpg` are different files on Linux and macOS, and both releases give them different keys. After an upgrade, one would overwrite the other without an error. |
| Cut only after a drive letter | `C:\a\x.jpg` and `C:\b\x.jpg` would then overwrite each other. |
| Keep the name | The first choice. A longer key loses no data, but it is not the key that a client of AWS expects, and [two backslashes became one](bug-form-drops-backslash-of-file-name.md). |
| Refuse the form if it uses `${filename}` | Chosen. No reading is right for every client, and the error names the file. |

**Test.** `s3api.TestFileNameWithABackslashReplacesNoVariable`.
