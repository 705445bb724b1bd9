# nginx refused reads of the C++ SDK, and skipped access rules for it

**Found by** an independent test of the [fix for libcurl](bug-libcurl-resend-applies-twice.md). No release had either fault.

- Another site's `listen 443 ssl http2` enables HTTP/2 for the whole socket, and every request of pyarrow then got 505.
- With `aws-sdk-cpp` in its `User-Agent`, any client passed a `deny all` that an operator had added to `location /`.

**Cause.** The rule refused every method, and sent the request to a named location, which inherits nothing from `location /`.

**Fix.** The location is nested in `location /`, so it inherits that one's rules, and it refuses only PUT, POST and DELETE. The `proxy_set_header` lines are in `location /`
again, because one more such line there would have dropped the request ID.

**What remains.** Writes over HTTP/2 are still refused, by design: a resent copy or deletion would take effect twice. The manual names the shared socket.

**Tests.** `TestAccessRuleOfNginxAppliesToTheSDKForCpp`, `TestNginxRefusesOnlyWritesOfTheSDKForCppOverHTTP2` and `TestNginxPassesThePathAndQueryOfTheSDKForCppUnchanged` in `test/process`.
