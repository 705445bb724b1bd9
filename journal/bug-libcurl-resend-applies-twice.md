# A DELETE that libcurl resent took effect twice

**Found by** an independent test of the [fix for browsers](bug-browser-resend-applies-twice.md), as a lead, and then shown with pyarrow 25 and the AWS SDK for C++ 1.11.833.
The response to a DELETE was lost, another client wrote the key, and a second copy deleted that write, in 2 of 2 runs. A PUT was retried properly.

**Cause.** libcurl resends a request that fails on a reused connection, with `attempt=1`. That SDK's forked processes repeat invocation IDs, so its
repeated numbers [must start a new call](bug-proxy-replay-applies-twice.md).

**Fix.** Each response to that SDK has `Connection: close`. After a failure on a new connection libcurl gives up, and the SDK sends `attempt=2`. `deploy/nginx.conf`
adds that header to its own response. The case passes directly and behind nginx, and fails behind the earlier configuration.

**Cost.** One connection, and with TLS one handshake, for each request of that SDK. It was not measured.

**Limits.** The SDK's CRT client never numbers its retries, so it is left alone. Other HTTP libraries that resend, possibly that of .NET, were not tested.

**Tests.** `s3api.TestConnectionOfTheSDKForCppIsNotReused`, `process.TestSDKForCppReusesNoConnectionToNginx`.
