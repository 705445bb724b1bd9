# The documented backup silently omitted keys that rclone confuses

**Found by** an independent test of the operator's tools. With the keys `trip//1.jpg` and `trip/trip/2.jpg`, the copy lacked everything under
`trip/trip/`. Both `save-attributes` and rclone exited with 0.

**Cause.** rclone 1.73 compares a directory's entries by base name and keeps one of each. An entry with an empty name has the base name of its
directory. U+201B is its escape character, so `it‛‛s` and `it‛s` are one name. The [earlier check](bug-documented-backup-loses-data.md) looked at one key at a time.

**Fix.** For each empty segment, `save-attributes` lists the one prefix that can collide with it, and fails if a key is there. It names every key with U+201B,
and every key with U+0000, which a second test found to collide with U+2400.

| Option | Why not |
|---|---|
| Name every key with an empty segment | `a//b` is a common accident and is copied whole, so such a bucket's backup would always fail. |
| `--fast-list`, `--no-traverse`, `--no-check-dest` | None cures all cases. |

**Check.** 400 random sets of 2 to 7 keys over `a` and `/`: rclone omitted data in 126, and the command failed in each. It also failed in six in which the
collision cost only an empty directory marker, which a restore creates.

**Test.** `clients.TestSaveFailsIfRcloneOmitsAKey` compares the verdict with what rclone copies.
