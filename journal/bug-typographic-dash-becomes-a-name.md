# `key create –read-only` created a key that could delete

Found by an independent test of the clients. The flag had an en dash, as word processors write it.

## Cause

Whatever is no flag is a positional argument, here the name of the key.

## Fix

Every command refuses an argument that starts with a typographic dash or quote, or in which any space or format character, such as U+2060, precedes a flag. Text after `--`,
and in environment variables, stays literal.

`--bucket photos other` is a valid way to name a key `other`, and gives it fewer rights than intended, not more. It stays valid.

## Tests

`TestTypographicPunctuationIsRefused` in `cmd/kavrel`.
