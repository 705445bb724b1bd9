# An alias passed a Deny on a storage class

**Found by** an independent test of policies.

**Symptom.** A policy denied uploads with the class `STANDARD_IA`. An upload with `GLACIER` succeeded, and its object had `STANDARD_IA`.

**Cause.** The condition tested only the name in the request.

**Fix.** A value of the condition matches that name or the resulting class. Testing only the resulting class would void a Deny on `GLACIER`,
and evaluating the whole policy under both would refuse `GLACIER` where a policy requires it.

**Test.** `s3api.TestDenyCoversEverySpellingOfAStorageClass`.
