# A rolling restart cut slow downloads behind nginx

Found by an independent test of the clients. The manual said that such a restart fails no request, but a download that lasted over 20 s more was cut.

## Cause

A stopping node gives its requests 20 s. `deploy/nginx.conf` forbade temporary files, so nginx read a response only as fast as its client did.

## Fix

nginx keeps a response of up to 128 MiB in a temporary file. That costs space on the proxy, which then holds plaintext, and reads for downloads
that a client abandons. A larger download is still cut off, and the manual says so: a stop that waited for every client would have no bound.

The first fix only allowed a file of 1 GiB. An independent test then saw it cut off 1,088 MiB at 12 MiB/s without any fault: nginx reads nothing while it sends
a full file, and the node closed the connection as stalled. Nodes now send `X-Accel-Buffering: no` with a response over 128 MiB, so the file never fills.

## Tests

`process.TestSlowDownloadThroughNginxOutlastsARollingRestart` and `TestOnlyLargeDownloadsDisableProxyBuffering`.
