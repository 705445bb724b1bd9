# Strict documents, public access and key rights

## XML that was ignored

`<Filter>tmp/</Filter>` got 200 and expired the whole bucket. `encoding/xml` drops text, attributes and children that
have no field, lets a repeated element replace the first, reads an empty number as zero, and stops at the end of the root.
A marker field in each struct refused only unknown children, and the ACL and part documents lacked it.

| Option | Verdict |
|---|---|
| More marker fields (`,chardata`, `,any,attr`) and a slice for every element | Each new struct can forget them, and a string field cannot have them. |
| Encode the result again and compare | Order, number formats and `omitempty` all differ legitimately. |
| A token filter that takes the schema from the target type | Chosen. No document can bypass it. |

The fuzz property is that adding text, an element, an attribute or a repetition to an accepted document is refused or
changes the decoded value. The root name is checked too, because `<Anything/>` meant "remove the retention".
`encoding/json` has the same faults (repeated members, any letter case), so a policy is read member by member.

The filter takes a DeleteObjects body of 1,000 keys from 3.4 to 3.8 ms (plain `xml.Unmarshal`) up to 6.1 to 6.6 ms, in three
alternating runs on a busy machine. The whole request takes about 40 ms, so the schema is not cached.

## Who may publish

The install guide's key could make its bucket public, or expire all of it. The new rights are positive flags, so stored
keys lose them at the upgrade. A negative flag would have left the leak in every existing cluster. Deleting a bucket counts
as a setting, because creating it again drops versioning and the default retention.

Public objects were [left out at first](s3-compatibility.md) because any writer could then publish, and every anonymous GET
would cost a shard lookup. `--publish` answers the first. For the second, the first public object sets a flag in the bucket's
record, which also puts the bucket into `status` and the log. A count of public objects would let the flag clear itself,
but needs every shard's answer for each decision.

`public-read` in a bucket that is already public stores nothing. Storing it, as AWS does, would leave such objects public
after the bucket is made private, which the first release did not do. For the same reason `private` overrides a policy.

## Keys that cannot delete

Refusing DELETE is not enough, since an empty PUT destroys an unversioned object. The gateway could add `If-None-Match: *`
when versioning is off, but its record may be stale, and with suspended versioning a write also replaces a null version
behind a delete marker. So apply refuses the write when it would remove a version.

## Restore

`cluster import` recreated a public bucket, and rclone copied its private objects back without their ACL.

| Option | Verdict |
|---|---|
| Import buckets as private, and document the loss | Safe, but nobody can publish the bucket again without knowing which objects were private. |
| Return the ACL as user metadata, which rclone copies | Every application would see a field that it did not store, and tags and locks would still be lost. |
| Import as private, and save the attributes to a file | Chosen. It costs one HEAD per object, and memory for one listing page. |

The file and the copy are made at different times, and `rclone copy` keeps deleted objects. A list of only the private
objects would therefore publish a private photo that was deleted before the last backup. The file lists every object,
and whatever it does not describe becomes private.
