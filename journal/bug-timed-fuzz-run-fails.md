# A timed fuzz run failed without an input

**Found by** a run of `FuzzAuthorization` with `-fuzztime`, which exited with 1 and saved nothing.

**Probable cause.** The fuzzing engine of Go 1.26 stops when its timeout context ends, and suppresses that error only if a child context has ended too. It can check too early.
Six of 300 runs of 300 ms failed with nothing but "context deadline exceeded". A run of four minutes and 5.3 million inputs passed.

**Fix.** None is needed in the product. An iteration count, such as `-fuzztime 1000000x`, uses no timeout.
