# The automatic code prevented every drain on 9 to 12 nodes

Found by an independent test of the operator's tools. Eight nodes had the code 4+4. Once a replacement had joined, one new stripe of 5+4 made the drain of the old node fail with
"needs 9 storage nodes". The only way to retire it was a removal without a drain, which gives up a fragment of every stripe.

`auto` uses every node up to twelve, and the drain's check refused any code that would no longer fit.

| Option | Result |
|---|---|
| Let `auto` leave one node spare | It raises the space of every such cluster, on nine nodes from 1.8 to 2 bytes for each. A second added node has the same problem. |
| Accept the drain if `erasure-code` gives a code that fits without the node | Chosen. A draining node does not count in the topology, so the conversion that follows a removal starts by itself, and the node keeps its fragments meanwhile. |

The check of space charges each remaining node with its share of the growth. It does not count the old fragments that await deletion.
The cost: a drain without a replacement on 9 to 12 nodes is no longer refused, and codes all stripes again. One with a fixed code that would not fit is still refused.

The tests are `TestDrainConvertsStripesThatNeedTheNode` and `TestDrainNeedsSpaceForTheConversionToASmallerCode`. `TestCheckDrain` now fixes the code for its refusal.
