# `ok-to-stop` ignored a failed link between two followers

Found by an independent test of the operator's tools. With that link down, the stop of their leader was approved, and 11 of 80 keys then got 503.

## Cause

Each voter was judged by its contact with the present leader. Two followers exchange no message, so nothing noticed their link.

## Fix

Once all else passes, the remaining voters probe each other, and one must reach a majority. Using only the known failed links was not enough:
the scenario then approved the stop with five of eight seeds. In the others, the failure detector happened to use that link.

A node keeps the result of a probe for five seconds. A failure from a restart that has just ended could thus refuse the next stop, so the check repeats for 15 seconds before it refuses.
The first fix reused a success too, and a second test of the operator's tools got an approval 2 s after the link had failed. A link now also has to pass a probe that starts after the request.
That probe is not recorded: three quick failures would otherwise count as a lasting one, and move leaderships. The cost is one more round of calls, with up to 20,000 bytes each way for each pair. It needs cluster version 5.

## Tests

`TestStopCheckProbesTheLinkBetweenTheRemainingVoters` and `TestStopCheckDoesNotReuseTheProbeOfAnEarlierCheck`.
