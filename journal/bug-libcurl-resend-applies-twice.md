# A DELETE that libcurl resent took effect twice

**Found by** an independent test of the [fix for browsers](bug-browser-resend-applies-twice.md), as a lead, and then shown with pyarrow 25 and the AWS SDK for C++ 1.11.833.
The response to a DELETE was lost, another client wrote the key, and a second copy deleted that write, in 2 of 2 runs. A PUT was retried properly.

**Cause.** libcurl resends a request that fails on a reused connection, with `attempt=1`. That SDK's forked processes repeat invocation IDs, so its
repeated numbers [must start a new call](bug-proxy-replay-applies-twice.md).

**Fix.** Each response to that SDK has `Connection: close`. After a failure on a new connection libcurl gives up, and the SDK sends `attempt=2`. `deploy/nginx.conf`
closes such connections too. The case passes directly and behind nginx, and fails behind the earlier configuration.

A first version only added the header in nginx, and an independent test found two faults in it. nginx kept the connection open, so the client closed first and ran
out of ports above 470 requests/s. With HTTP/2, which forbids the header, the DELETE still took effect twice. nginx now closes the connection itself, and [refuses that SDK's writes](bug-nginx-rule-for-cpp-has-side-effects.md) on HTTP/2.

**Cost.** One connection, and with TLS one handshake, for each request of that SDK. Its latency was not measured. Four pyarrow processes read 1,700 times a second through nginx
without an error, and the client still closed first in about 1% of the requests, or 4% without nginx.

**Limits.** The SDK's CRT client never numbers its retries, so it is left alone. Other HTTP libraries that resend, possibly that of .NET, were not tested.

**Tests.** `s3api.TestConnectionOfTheSDKForCppIsNotReused`, `process.TestSDKForCppReusesNoConnectionToNginx`.
