# Client connections ended nodes

Found by an independent stress test: with a limit of 4,096 descriptors and 4,200 connections, every node exited.

## Cause

The connection limit followed only `--memory`, and Pebble cannot continue after it fails to create a log.

## Fix

The limit is also a quarter of the descriptors above 2,048. Connections up to twice the limit stay open for their `SlowDown`, so half is left for peers.
The admin address accepts 512 connections. A node does not start below 4,096, where Pebble's own files could use up the rest.

## Tests

`process.TestClientsCannotUseUpTheDescriptors`.
