# A rolling restart cut slow downloads behind nginx

Found by an independent test of the clients. The manual said that such a restart fails no request, but a download that lasted over 20 s more was cut.

## Cause

A stopping node gives its requests 20 s. `deploy/nginx.conf` forbade temporary files, so nginx read a response only as fast as its client did.

## Fix

nginx may keep up to 1 GiB of a response in a temporary file. That costs space on the proxy, which then holds plaintext, and reads for downloads
that a client abandons. A client that is further behind is still cut off, and the manual says so: a stop that waited for every client would have no bound.

## Test

`process.TestSlowDownloadThroughNginxOutlastsARollingRestart`.
