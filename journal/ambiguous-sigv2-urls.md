# Ambiguous SigV2 URLs need a key option

## Problem

Three kinds of SigV2 URL have the same signature as another request, so no server can tell which one was meant:

- A line feed in a signed metadata or tag value equals a further header.
- `&versionId=` in a signed `response-*` value equals that parameter.
- boto3 leaves `?legal-hold` and `?retention` out of the signature. Without the parameter, a URL for `put_object_legal_hold` overwrites the object.

`bug-sigv2-url-reaches-other-objects.md` concluded that no fix exists. That holds only while those URLs are accepted.

## Options

| Option | Result |
|---|---|
| Refuse SigV2 unless a key enables it | boto3's default presigned GET and PUT, the commonest use, get 403. |
| The same, but enable it for existing keys | The keys in use stay exposed. |
| **Refuse the forms that a forgery must take** | A forged request has metadata or tags, has an override beside a version, or addresses a bucket with object lock. Plain GET and PUT keep working. |

An honest URL of those forms is refused too, with a message that names SigV4. `key create --ambiguous-sigv2` accepts them for an application that cannot change.
The root key has no such option. The refusal does not wait for cluster version 4, since it stores nothing; the option does.

Object lock can be enabled while an upload's body arrives, so that check is repeated before the commit.

An `&` in one override can add a second one. That seemed to change only the holder's own download, but an audit noted that the holder can pass the URL on, with a type under which an upload runs scripts.
Refusing any two overrides would break the usual pair of a type and a file name. So only such a type is refused, beside an override that sorts before it, unless the response is an attachment.
A harmless added override, and the legal-hold URL of a key with the option, have the same signature as an honest request, so no fix can refuse only them.
Refusing an added encoding, language or expiry would refuse the honest URLs too, and leave the added type. `s3api.TestKnownIssueSigV2URLCanBecomeAnotherRequest` shows both forgeries.

A later attempt looked for a trace of the signer's template, since the closing quote of `filename="NAME"` ends up in the added override. But the name `a"&response-content-type=text/plain; charset="utf-8` leaves
both values well formed. boto3 1.43 gave that URL and the honest one with two overrides the same signature, as it did the URLs of `put_object` and `put_object_legal_hold`.
Any server that accepts boto3's honest URL, AWS included, therefore accepts the changed one.

## Tests

`s3api.TestAmbiguousSigV2URLNeedsTheOptionOfItsKey`, `clients.TestBoto3PresignsAmbiguousRequestsOnlyWithSigV4OrTheKeyOption`, `scenarios.TestSlowSigV2PutIsRefusedIfItsBucketGetsObjectLock`.
