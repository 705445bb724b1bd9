# The automatic code always has four parity fragments

**Problem.** "The cheapest code that survives a zone and a node" is 9+3 in six zones, which is no clear gain over three copies.
A first-order model (90 nodes, 1.5 billion chunks, 1.4% of disks and 10% of nodes lost a year, a node's rebuild time growing with K) gives these expected losses of chunks:

| Zones | Code | Overhead | In a year | While a destroyed zone is rebuilt |
|---|---|---|---|---|
| 6 | three copies | 3 | 0.82 | 22 |
| 6 | 4+2 | 1.5 | 19 | 1,800 |
| 6 | 9+3 | 1.33 | 0.21 | 18,000 |
| 6 | 6+3 | 1.5 | 0.018 | 2,600 |
| 6 | 10+4 | 1.4 | 0.00013 | 7,800 |
| 6 | **8+4** | 1.5 | 0.000023 | 4.4 |
| 4 | three copies; **8+4** | 3; 1.5 | 0.82; 0.000023 | 52; 13,000 |
| 3 | three copies | 3 | 0.82 | 110 |
| 3 | 3+3 | 2 | 0.00041 | 810 |
| 3 | **5+4** | 1.8 | 7.4e-7 | 3,400 |
| 3 | 7+5 | 1.71 | 1.4e-9 | 8,800 |
| 3 | 6+6 | 2 | 4.3e-14 | 1.2 |

**Choice.** M is 4, and K is as large as fits, up to 8. Every cluster then has the same promise: any four nodes, or a zone and one more.
7+5 would save 5% in three zones, but needs 12 nodes and 40% more reads for each rebuild. 3+3 would fit six nodes, but survives only three.

**Limit.** With three fragments in a zone, the code beats three copies against independent failures, but not once a zone is destroyed. In three zones, 6+6 does both, and can be set explicitly.
