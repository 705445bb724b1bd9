# A shard with many new stripes was reported at risk

Found by an independent test of the core. After 4,500 stripes within five minutes and without a fault, `status` said "No holder of fragments is spare", `wait-healed` did not return and
`ok-to-stop` refused, until 272 s after the last stripe. 3,500 stripes did not show it. Each split of a coded shard gave the same warning for its child briefly, in 2 of 63 calls.

## Cause

A holder's report compares its index with the stripes of the open epochs, and gave up after two pages of 2,048. An unconfirmed holder counts as lost.
A holder of a new child reported nothing until its worker had ended a pass.

| Option | Result |
|---|---|
| Report the result of the worker's latest pass | It is up to 15 s old, and `ok-to-stop` needs every stripe that was committed before the call. |
| List only the stripes since a commit count | Stripe IDs are not ordered by commit, so it needs another table. |
| Drop the page limit, and keep the timeout of 1 s | Chosen. Alone, it fails with three pages at a delay of 110 ms. |
| Store the shard's commit count with the cursor, and stop after one page while it is the same | Chosen too. What invalidates the cursor invalidates the count. |

A report now also takes the first census itself. The check that ends a split reads every page, as before.

The test of that failed in 2 of 80 runs. The report and the worker both found a fragment absent, one linked it from the parent's space, and the other, which had linked nothing, counted it as missing.
A page now reads the index again for the absent fragments.

## What that left

A report reads for up to 1 s while stripes are being committed, and for one page instead of two otherwise. A holder that cannot read the open epochs in that second is still unconfirmed,
and counts as lost, until its first pass after the last commit. So is a holder whose map does not have a new child yet.
On five processes on tmpfs, `status` stayed healed during a transition, and took 0.27 s with 13,429 stripes and 0.53 s with 40,960. That puts the limit near 80,000, or 270 stripes a second in one shard.

The tests are `TestHoldersOfManyNewStripesAreComplete` and `TestHolderOfANewChildIsCompleteBeforeItsFirstPass`.

## Skipping unchanged pages

| Option | Result |
|---|---|
| Trust that each new stripe was stored here, as its commit requires | A leader with an old map stores elsewhere, and a fragment can be lost between its store and the commit. |
| List only the latest IDs | An ID has the time at which its coding began, by the leader's clock. |
| Count the stripes before an ID | A removal hides a commit. |
| The cursor keeps the range and a digest of the IDs of each page, and the voter skips the pages whose digest is the same | Chosen. It needs no row of the shard, and no clock. |

A report now lists the stripes since the worker's last pass, about 15 s of them instead of five minutes, and the pages that have changed. By the same listing rate, that moves the limit
from 270 to about 4,000 stripes a second in one shard; this was computed, not measured. The voter still reads the keys of the skipped pages, and the cursor grows by 50 bytes a page.
`TestHolderIsCompleteDuringAFastTransition` was the expected failure.
