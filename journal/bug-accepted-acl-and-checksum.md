# Two accepted inputs have no lasting effect

Found by code review. Neither can change without breaking a stronger promise.

- **`public-read` on an object that its bucket already makes public** is not stored. A key without the right to publish may send it, and
  making the bucket private must end all access that the bucket gave. If the ACL were stored, those objects would stay public.
- **`x-amz-checksum-crc32=AAAAAA==` in a presigned URL** is ignored. The JavaScript SDK signs this checksum of an empty body into every upload URL.
  The request equals one whose sender meant the value, which is right for one body in 2^32. Every other value, and this one in a header, is checked.

The ACL is now stored: see `bucket-acl-allows-listing.md`. The checksum is a stated difference in docs/s3.md.
