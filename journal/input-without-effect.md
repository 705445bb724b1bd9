# Input that asks for nothing is ignored

## Problem

After a series of bugs in which a condition or argument was accepted and had no effect, the front end refused everything that it did not
understand. A trial with third-party tools then found eight ordinary uses that failed, one of them a regression: the CRT client's conditional
upload in parts had worked at 1d27b62, and now got 501 and left its upload open, because the abort repeats the condition too.
`mc mirror --preserve` copied nothing and exited with 0. Any visitor could make a public object answer 501 with `?1699999999`.

The checks asked whether an operation knows an input. The right question is whether ignoring it changes what the client asked for.

## Decisions

| Input | Options | Chosen |
|---|---|---|
| Unknown query parameter | Refuse; ignore if it has a value (the earlier rule, for objects only); ignore on reads | Ignore on GET and HEAD, except `x-amz-*`, subresources, a known name in another case, and the position of another kind of listing. An SDK would parse a listing as an empty configuration, and would page for ever. Names that start with `x-` stay annotations on every method, as in S3. |
| A condition on a part, ListParts or an abort | Refuse; evaluate it at each part; compare it with the upload's; ignore | Ignore. None of them changes the object, and the creation and the completion enforce theirs. Evaluating costs a query per part and guarantees nothing at the commit. |
| Metadata, tags, ACL or lock on a part | Ignore; compare | Compare with the upload, as the completion already did. Ignoring `private` on a part would hide a request that has no effect. |
| The same on GET, HEAD and DELETE | | Ignore: they store nothing. |
| Every empty `x-amz-*` header | Ignore all; list them | Only listed ones. An empty condition or ACL is more likely an unset variable. |
| A declared XML encoding | `x/net/html/charset`; `ianaindex`; accept ASCII bytes | Accept any declaration if all bytes are ASCII, and refuse otherwise. The first library reads `US-ASCII` as Windows-1252, so mislabelled UTF-8 in DeleteObjects would name another key. |
| The form of a lifecycle rule | Store the document; store bits | Four bits in each rule. The document would double the rules' share of the cluster map, and old rules still need the encoder. Below cluster version 4 the bits are dropped. |
| A CORS origin without a scheme | Refuse, since [no browser sends one](bug-cors-rule-without-scheme-never-matches.md); add a scheme; match literally | Match literally, as S3 does. Adding a scheme would grant more than was written. |

`s3_request_messages.c` of aws-c-s3 lists the headers that each derived request drops. An abort keeps `If-Match` and the object's checksum,
and every request of a copy keeps the source's conditions.

## A wrong guess

With the empty `Prefix` and `x-amz-transition-default-minimum-object-size` read back, replayed requests passed, but the real AWS provider still
waited for ever. It compares rules with `reflect.DeepEqual` and sends a filter's tags in map order, and the server sorted them.
Only the real client showed that. The provider polls for at least 55 s, so its test takes about two minutes, beside the others.

## The end of a client's stream

`ffmpeg -method PUT` closes its connection after the last chunk without reading a response. net/http cancels a request at the end of the stream,
so 6 of 6 uploads were lost, and 10 of 10 with `shutdown(SHUT_WR)`. Now all are stored.

| Option | Assessment |
|---|---|
| Tell a half-close from a close by sending an interim response | ffmpeg closes both sides, so its upload would still be lost. |
| Never cancel | A copy of 5 GiB would run on for a client that has left and is already retrying. |
| Cancel every request 10 s later | Under overload, abandoned reads would keep their memory and queue positions. |
| Cancel writes 10 s later, and reads at once | Chosen. That is the gateway's own limit for retries. An incomplete body fails its read at once, and a shutdown cancels at once. |

The cost is that a write whose client has given up commits more often. Its outcome was unknown to that client before, too.

## Tests

`ignored_input_test.go` and `disconnect_test.go` in `s3api`; `tools_test.go` in `test/clients` runs the CRT client, mc, s3fs and OpenTofu.
