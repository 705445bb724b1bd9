# An early 503, and a verification that failed just after a partition

Repeated runs of the scenarios found both. The product was wrong in each.

## Concurrent failures read the start of an earlier outage

`TestSlowGatewayMarksNoPeerAsSlow` failed in one of about 110 runs with "Shard 11 is unavailable after 1.058s". That timeout applies only to a shard that has been failing for 10 s.
A lost connection fails its calls at once. The first swapped the time of the last failure and then stored the start of the outage. A second one in between saw a recent failure and the old start.

The start is now stored first. `TestConcurrentFirstFailuresStartANewOutage` failed in 10 of 10 runs before, and in none of 30 after.

## A voter answered before it knew the leader

`TestCreateBucketBehindAProxyWaitsForAControlElection` failed in one of about 200 runs with "compare the state: replica is not the leader". A former leader answered the request for its digest before it had
a Raft message of its successor. The three attempts took 400 ms, and heartbeats are 500 ms apart.

`verify` now repeats such a comparison for the 5 s that it allows for an election. Other errors keep three attempts, so a node that is down delays nothing.
`TestVerifyWaitsForAReturnedVoterToLearnTheLeader` failed in 11 of 24 runs before, and in none of 60 after. It heals the partition as soon as one node suspects the former leader: longer partitions did not reproduce the fault in 1,200 rounds.
