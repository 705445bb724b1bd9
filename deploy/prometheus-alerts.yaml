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
          action: "`kavrel status` names the node and the command that skips it."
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
      - alert: KavrelRepairStalled
        expr: min_over_time(kavrel_repair_missing_bodies[5m]) > 0 and rate(kavrel_repair_fetched_bodies_total[5m]) == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lacks {{ $value }} bodies and fetches none."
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
          action: Mount an empty disk there.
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
