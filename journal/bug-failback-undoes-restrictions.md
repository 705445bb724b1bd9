# A failback made a private bucket public

**Found by** an independent test with two clusters of real processes.

**Symptom.** While the link was down, the first site removed a public policy and stored confidential objects. After the failover and the failback, it served them to anyone, and `verify` named no setting.

**Cause.** A replica takes all settings of its source, and the promoted site still had the old policy.

**Fix.** A replica records a hash of three settings of its source: policy and ACL, public access block and ownership, and lifecycle rules. A promotion keeps the hashes.
In the failback, the former source remembers each of its own that differs. It merges those into all later settings with the functions that a recovery uses, and `verify` names them.

| Option | Verdict |
|---|---|
| Compare revisions | The first site's revision also rises when it turns read-only, so every failback would block the second site's new grants. |
| Merge once | The next revision of the source, such as its demotion, would undo it. |
| A later change at the second site ends the restriction | An edit of a policy that is still public would publish the objects. |

**Cost.** If the first site had an unreplicated change of its policy, the second site's new Allow statements end with the exchange of roles, and must be set again.

**Tests.** `TestFailbackKeepsOnlyUnreplicatedRestrictions` and `siteapi.TestFormerSourceKeepsEachUnreplicatedRestriction`.
