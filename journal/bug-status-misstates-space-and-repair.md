# `status` misstated space and repair

**Found by** an independent test of the operator's tools.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The slow-repair warning was missing in 8 of 30 samples. | One node without a recent rate cancelled the extrapolation. | That node is skipped, and the lower bound of the repair time counts too. | `TestSlowRepairWarningFollowsTheSlowestNode`, `TestSlowRepairIsReportedBetweenTwoTransfers` |
| Uploads were said to fit while all got 507. | Only body disks counted. | The figure is zero if no shard has a quorum with metadata space. | `TestNoUploadFitsWhileMetadataVolumesRefuseAll` |
| A follower on a critical metadata volume was "being rebuilt". | Any answering target counted as a rebuild. | The message names the volume. | `TestNoRebuildIsAnnouncedOnACriticalMetadataVolume` |
