# The documented restore returned deleted objects, and a remote could merge keys

**Found by** a trial of the manual: an erased user's 100 objects came back. `rclone copy` never deletes, so the remote holds every object that
was ever backed up, and the restore copied all of it. The merge of `A.jpg` and `a.jpg` was a [known limit](bug-backup-to-file-system-drops-keys.md).

## Deleted objects

| Option | Assessment |
|---|---|
| `rclone sync` for the backup | An accidental deletion would reach the only other copy. |
| `restore-attributes` deletes unknown objects | It cannot tell them from new uploads during a restore of weeks, and a default retention forbids it. |
| One filter rule for each key | rclone tries the rules in order, so the time is quadratic. |
| `--files-from-raw` with the saved keys | Chosen. The attributes file of every earlier backup already has them. |

Trials with rclone 1.73 and 22 unusual keys showed three traps:

- The list is in rclone's own encoding: a line feed is U+240A, and that symbol itself follows U+201B. U+2400, U+FF0E and U+FF0F stay as they are.
- rclone trims slashes from each line, so `/a`, `//c/d`, `album/` and `x/y/` were silently omitted. Such keys get filter rules and a second copy.
- With `--no-traverse`, one listed name that is a directory on the remote fails the whole copy. So the manual's command traverses.

## Merged names

`save-attributes` cannot see the remote, so it assumes one that merges, unless a flag says otherwise. It compares the names within each directory,
since `Trip/1` and `trip/2` would return under one spelling.

| Option | Assessment |
|---|---|
| Compare neighbours in the listing | `A` and `a` are far apart in byte order. |
| A set in memory for each open directory | One directory can have all 1.5 billion keys. |
| Keep only names that are not in folded form | `IMG_0001.JPG` is not, nor is most of a photo archive. |
| A temporary Pebble database of folded names | Chosen. 100,000 names take 0.6 s, against 22 s for the command's requests. |

No file system that ignores case was tested; the tests check the refusal.

**Tests.** `saved_keys_test.go` in `test/clients`, and `backup.TestNamesThatDifferInCaseOrNormalFormAreFound`.
