# `kavrel-bench` read `010` as 8

**Found by** an independent test of the command lines.

**Cause.** kong takes the base from a number's prefix. The [decimal decoder](bug-settings-are-misread.md) belonged to `kavrel` alone, and covered two integer kinds.

**Fix.** Both programs use `internal/decimalflag`, for every integer kind.

**Tests.** `TestIntegerFlagsAreDecimal`, `FuzzDecimalFlag`.
