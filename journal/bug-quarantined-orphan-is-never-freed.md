# A quarantined orphan was never freed

**Found by** an independent test of the core.

**Symptom.** A damaged body without a reference kept its space and its segment for ever.

**Cause.** The reference scan finds orphans in the body index, which a bad copy leaves.

**Fix.** The cleanup that frees the quarantined copies of moved shards also frees those without a reference in a closed epoch,
under the same conditions as any other orphan.

**Test.** `TestQuarantinedOrphanIsFreed`.
