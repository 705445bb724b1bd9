# The metadata holds keys in plain text

Found by code review. [A key for each node](metadata-encryption.md) has since closed it. Whoever has a metadata disk can read the access keys and chunk keys, and by default that disk has the bodies too.

The brief asks for no encryption at rest, the S3 encryption headers are refused, and the files are readable only by the server's user.

A node must start unattended, so a wrapping key must be on the machine. The only candidate is the cluster secret, which by default is on the
same disk, and which the operator may replace at any time. Wrapping with it would protect little, and would turn a lost secret into the loss of
every object. An encrypted metadata volume gives the protection without that.
