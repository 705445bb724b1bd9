# `ok-to-stop` counted a stopping holder

Found by an independent test of the operator's tools. With a code of 7+1, two approved stops made all 20 coded objects unreadable. `wait-healed` succeeded meanwhile.

## Cause

Only the reports of replicas said that their node is stopping, and a holder need not have a replica of the shard.

## Fix

The node's own report says it. A stopping holder is not spare, and is a defect of its shard.

## Tests

`TestStoppingHolderIsNeitherSpareNorHealed`.
