# A hung receiver delayed the snapshots to other nodes

**Found by** a review of the code, and confirmed in a unit test. It was not shown on separate processes.

**Symptom.** A healthy follower received no snapshot while another node answered pings but no snapshot page.

**Cause.** All receivers shared the sender's eight slots, and each transfer to the hung node held one for two minutes per attempt.

**Fix.** Each receiving node also has one slot of its own.

**Cost.** A node can send one more snapshot at a time for each receiver. While the shared slots hang, a healthy node gets that sender's snapshots one after another.

| Option | Verdict |
|---|---|
| Limit each receiver to half of the slots | Two hung receivers still take all, and a single wiped node heals more slowly. |
| Release the slot of a transfer whose page is late | On a slow link every page is late, so further transfers would make all of them time out. |

**Test.** `multiraft.TestHungReceiverDelaysNoSnapshotToAnotherNode`.
