# Alert rules for a Prometheus job named "kavrel" that scrapes the --metrics-addr or --admin-addr of every node of one cluster.
groups:
  - name: kavrel
    rules:
      - alert: KavrelChunksUnavailable
        expr: max(kavrel_node_unavailable_chunks) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No reachable node has a good copy of some chunks.
          action: Run `kavrel object damaged --lost`.
      - alert: KavrelCodedChunksUnavailable
        expr: max(kavrel_coding_unavailable_chunks) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Too few fragments are reachable to decode some chunks.
          action: Run `kavrel object damaged --lost`.
      - alert: KavrelHoldersAbsent
        expr: max(kavrel_coding_absent_holders) > 2
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} holders of one shard's fragments are down or being rebuilt."
          action: Stop no node. `kavrel status` shows how many are spare.
      - alert: KavrelShardWithoutLeader
        expr: sum(kavrel_node_replicas{state="leaderless"}) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas have no leader."
          action: Run `kavrel status`, and start the absent nodes.
      - alert: KavrelStartupCheckWaiting
        expr: kavrel_node_replicas{state="waiting"} > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} replicas on {{ $labels.instance }} wait for an absent node."
          action: "Start the node that `kavrel status` names. If it cannot return, run `kavrel node skip NAME`."
      - alert: KavrelServerErrors
        expr: sum(rate(kavrel_s3_requests_total{code=~"SlowDown|ServiceUnavailable|InternalError"}[5m])) / sum(rate(kavrel_s3_requests_total[5m])) > 0.01
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value | humanizePercentage }} of the S3 requests fail with a server error."
          action: Run `kavrel status`. If the cluster is healed, it is overloaded.
      - alert: KavrelUploadsRefused
        expr: sum(rate(kavrel_s3_requests_total{code="InsufficientStorage"}[5m])) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Uploads are refused for lack of space.
          action: "`kavrel status` names the full nodes. Add disks or nodes, or delete objects."
      - alert: KavrelLinkFailed
        expr: kavrel_node_failed_links > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot reach {{ $value }} nodes that are up."
          action: "`kavrel status` names the links. Check their routes, firewalls and MTU."
      - alert: KavrelNodeSlow
        expr: kavrel_node_slow > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is much slower than its peers."
          action: "`kavrel status` says whether its round trips or its log syncs are slow."
      - alert: KavrelNodeDown
        expr: sum(max by (state) (kavrel_cluster_nodes{state=~"down|lost"})) > 0
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes do not answer and are not in maintenance."
          action: Start them, or run `kavrel node remove`.
      - alert: KavrelMetricsAbsent
        expr: absent(up{job="kavrel"} == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No node can be scraped.
          action: Check the nodes and the scrape configuration.
      - alert: KavrelRebuildSlow
        expr: max(kavrel_cluster_unsettled_groups{reason="rebuild"}) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Groups have been rebuilding for ten minutes.
          action: "`kavrel status` shows the rate, the minimum time and any stall."
      - alert: KavrelTooFewShards
        expr: max(kavrel_cluster_target_shards) > 3 * max(kavrel_cluster_shards) and max(kavrel_cluster_splits{phase=~"pending|inheriting"}) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: The nodes have too few replicas to fill evenly or to spread a rebuild, and no split runs.
          action: "`kavrel status` says why."
      - alert: KavrelSplitAbandoned
        expr: max(kavrel_cluster_splits{phase="abandoned"}) > max(kavrel_cluster_splits{phase="abandoned"} offset 1h)
        labels: {severity: warning}
        annotations:
          summary: A split of a shard was abandoned in the last hour, which has changed no data.
          action: "`kavrel shard list` shows the reason."
      - alert: KavrelRepairStalled
        expr: min_over_time(kavrel_repair_missing_bodies[5m]) > 0 and rate(kavrel_repair_fetched_bodies_total[5m]) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} bodies and fetches none."
          action: "`kavrel status` says why."
      - alert: KavrelFragmentRepairStalled
        expr: min_over_time(kavrel_coding_missing_fragments[5m]) > 0 and rate(kavrel_coding_rebuilt_fragments_total[5m]) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} fragments and rebuilds none."
          action: "`kavrel status` says why."
      - alert: KavrelBacklogOld
        expr: kavrel_repair_missing_bodies > 1000
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has had a backlog for ten minutes, and lacks {{ $value }} bodies."
          action: "`kavrel status` shows the rate and the minimum time."
      - alert: KavrelDiskFailed
        expr: kavrel_chunkstore_disk_failed == 1
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.directory }} on {{ $labels.instance }} is out of service."
          action: Mount a sound disk again. Replace a failed one only after kavrel wait-healed.
      - alert: KavrelDiskNearlyFull
        expr: kavrel_chunkstore_disk_free_bytes / kavrel_chunkstore_disk_capacity_bytes < 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.directory }} on {{ $labels.instance }} has {{ $value | humanizePercentage }} free."
          action: Add disks or nodes, or delete objects.
      - alert: KavrelMetadataNearlyFull
        expr: kavrel_metadata_free_bytes / kavrel_metadata_capacity_bytes < 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The metadata volume of {{ $labels.instance }} has {{ $value | humanizePercentage }} free."
          action: Free or add space on that volume, or delete objects.
      - alert: KavrelDiskInodesLow
        expr: kavrel_chunkstore_disk_free_inodes / (kavrel_chunkstore_disk_inodes > 0) < 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.directory }} on {{ $labels.instance }} has {{ $value | humanizePercentage }} of its inodes free."
          action: Remove the files of other programs from the volume.
      - alert: KavrelCorruptBodies
        expr: increase(kavrel_repair_corrupt_bodies_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found corrupt bodies, which it replaces from its peers."
          action: Check the node's disks, and run `kavrel verify --node`.
      - alert: KavrelAuditLogDropsRecords
        expr: increase(kavrel_audit_dropped_records_total[10m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "The audit log of {{ $labels.instance }} lacks records."
          action: Check the space and the speed of the volume of --audit-log.
      - alert: KavrelQuotaNearlyUsed
        expr: sum by (job, bucket) (kavrel_usage_quota_ratio) >= 0.9
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Bucket {{ $labels.bucket }} uses {{ $value | humanizePercentage }} of its quota."
          action: Run `kavrel status`, which names the bucket. Delete versions, or raise the limit with `kavrel bucket quota`.
      - alert: KavrelWebhookBehind
        expr: max by (job, webhook) (kavrel_webhook_lag_seconds) > 300 and max by (job, webhook) (kavrel_webhook_backlog_events) > 0
        labels: {severity: warning}
        annotations:
          summary: "Webhook {{ $labels.webhook }} is {{ $value | humanizeDuration }} behind."
          action: Run `kavrel webhook list`, and check the receiver.
      - alert: KavrelWebhookDropsEvents
        expr: delta(max by (job, webhook) (kavrel_webhook_dropped_events)[10m:1m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "The queue of webhook {{ $labels.webhook }} is full, so new events become a gap."
          action: Repair the receiver, or raise feed-limit.
      - alert: KavrelReplicationBehind
        expr: max by (job, bucket) (kavrel_replication_lag_seconds) > 60
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "The replica of bucket {{ $labels.bucket }} is up to {{ $value | humanizeDuration }} behind."
          action: Run `kavrel replication status`.
      - alert: KavrelReplicationFailing
        expr: max by (job, bucket) (kavrel_replication_failing) > 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "The destination of bucket {{ $labels.bucket }} is unreachable, or refuses changes."
          action: Run `kavrel replication status`, which names the cause.
