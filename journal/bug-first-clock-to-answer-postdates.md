# The first clock to answer postdated versions

A leader [reads the voters again](one-source-of-time.md) for a write whose gateway has another time. It stopped at the first quorum whose clocks were within a minute.
If one of those two was 50 s ahead, the version was dated 50 s ahead although all three voters were up, so a sync tool would miss an edit in that time.
The wrong clock causes that new reading itself, so this was common. The scenarios missed it because their clocks were wrong by minutes or a year.

Two clocks that differ by over a second now wait for each voter that has not failed, for at most 250 ms. Clocks that agree still need only the first answer.

The same gap in the scenarios hid three guards. With a fourth node, a large difference is always decided, so both ends of the interval were equal and each test passed with the ends exchanged.
`TestTwoClocksThatNearlyAgreeShortenNoPeriod` has three nodes, one of them down, and a difference of 50 s. It fails if a date, a retention or an expiry uses the wrong end.
