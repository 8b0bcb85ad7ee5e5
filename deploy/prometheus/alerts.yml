# Alert rules for one tierkv cluster whose nodes are scraped as job "tierkv". See docs/monitoring.md.
groups:
  - name: tierkv-availability
    rules:
      - alert: TierkvRangesUnavailable
        expr: max(tierkv_replicas_leaderless) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Some ranges have no leader, so requests for their keys fail.
          runbook: >-
            Run `tierkv status`, which names the ranges and the nodes that they wait for. Start those nodes on their
            old data directories, or see `tierkv recover range` if those are lost.
            If all nodes are up, check the network between them.
      - alert: TierkvNodeDown
        expr: up{job="tierkv"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
          runbook: >-
            Read the end of its log and start it again. Its replicas are rebuilt elsewhere after repair_delay.
            If the machine is permanently lost, run `tierkv node decommission ID`.
      - alert: TierkvRangesUnderReplicated
        expr: sum(tierkv_led_ranges_under_replicated) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} ranges have too few replicas that are up and caught up."
          runbook: >-
            Restart no other node. If the number is falling, repair is running, and a higher snapshot_rate speeds it up.
            Otherwise `tierkv status` tells whether nodes or disk space are lacking.
      - alert: TierkvNodeDegraded
        expr: max_over_time(tierkv_node_degraded[2m]) == 1
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is much worse than its peers: {{ $labels.cause }}."
          runbook: >-
            Other nodes have taken its leaderships, and the failure of one of them would now slow requests.
            `tierkv status` shows the measurement. Repair the machine, or decommission the node.
      - alert: TierkvPeersUnreachable
        expr: tierkv_peers_suspected > 0 and on() min(up{job="tierkv"}) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gets no answer from {{ $value }} peers, although all nodes run."
          runbook: Run `tierkv status`, which names the cut links or a stalled disk. Check routes and firewalls.
      - alert: TierkvRequestsFailing
        expr: sum(rate(tierkv_request_failures_total[5m])) > 0.01 * sum(rate(tierkv_requests_total[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Nodes refuse or fail over 1% of attempts.
          runbook: >-
            Group tierkv_request_failures_total by reason. For disk_limit, see TierkvWritesRefused. For failed, run `tierkv verify`.
            For unavailable, check the bucket, and add nodes if tierkv_overload_refusals_total is rising.
  - name: tierkv-storage
    rules:
      - alert: TierkvReplicasDiverged
        # A new leader reports nothing until its first comparison.
        expr: max(max_over_time(tierkv_diverged_ranges[5m])) > 0
        labels: {severity: critical}
        annotations:
          summary: The replicas of a range have different states at one log index.
          runbook: >-
            Run `tierkv status`, which names the nodes in the minority. One at a time, stop each, move its data
            directory aside, start it and run `tierkv node wait-ready`. Keep the directory for a bug report.
      - alert: TierkvWritesRefused
        expr: tierkv_disk_at_limit == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} is at its disk limit. A range refuses writes once a majority of its nodes is."
          runbook: >-
            Restore access to the bucket; writes resume by themselves as uploads free space. To gain time, raise the limit with
            `tierkv config set disk_limit SIZE`, or remove other programs' files from the disk. Never delete files in the data directory.
      - alert: TierkvBacklogNearLimit
        expr: tierkv_backlog_bytes > 0.7 * tierkv_backlog_limit_bytes and predict_linear(tierkv_backlog_bytes[10m], 3600) > tierkv_backlog_limit_bytes
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "At this rate, {{ $labels.instance }} refuses writes within an hour."
          runbook: >-
            Uploads are failing or slower than writes. `tierkv status` shows the time left and the bucket's error.
            If tierkv_object_failures_total shows throttling, raise the bucket's request quota. Otherwise raise disk_limit or add nodes.
      - alert: TierkvObjectStoreFailing
        expr: max(tierkv_object_store_failing) == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Requests to the bucket keep failing, so uploads and uncached cold reads wait.
          runbook: >-
            `tierkv status` shows the nodes and the error. Check the endpoint, the credentials and the bucket's policy.
            Writes continue until the backlog limit, and uploads resume once the bucket is back. After a change of endpoint or bucket, run `tierkv bucket accept`.
      - alert: TierkvDiskStalled
        expr: max_over_time(tierkv_disk_stalled[2m]) == 1
        for: 3m
        labels: {severity: warning}
        annotations:
          summary: "Syncs on {{ $labels.instance }} take seconds."
          runbook: >-
            The node has given up its leaderships. Check the kernel log and the volume's I/O quota.
            To replace the disk, start the same command on an empty data directory.
      - alert: TierkvCorruptHotTable
        expr: increase(tierkv_replicas_damaged_total[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} found a corrupt table on its disk."
          runbook: The replica is repaired from another one. Run `tierkv verify`, and replace the disk if this recurs.
      - alert: TierkvObjectsLost
        expr: max(tierkv_gc_lost_objects) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} referenced objects are missing from the bucket, so reads of their keys fail."
          runbook: Run `tierkv verify` to list them. Copy them from a backup or an object version, and check the bucket's lifecycle rules.
      - alert: TierkvObjectsExpiring
        expr: max(tierkv_object_expiration_announced) == 1
        labels: {severity: critical}
        annotations:
          summary: A lifecycle rule of the bucket will delete objects of the cluster, so eviction has stopped.
          runbook: Remove the rule that `tierkv status` names, or limit it to noncurrent versions or other prefixes. Then run `tierkv verify`.
      - alert: TierkvRetentionBlocked
        expr: tierkv_retention_blocked_ranges > 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "Ranges on {{ $labels.instance }} expire nothing, because its clock agrees with no majority."
          runbook: Correct the nodes' clocks, then restart those that were stepped by more than 10 minutes, one at a time.
      - alert: TierkvGarbageCollectionFailing
        expr: sum(increase(tierkv_gc_cycles_total{outcome="failed"}[6h])) > 0 and sum(increase(tierkv_gc_cycles_total{outcome="completed"}[6h])) == 0
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: No collection cycle has completed for six hours, so garbage accumulates in the bucket.
          runbook: Run `tierkv gc run` to see the error. A cycle needs the right to put, list and delete objects.
      # With the default gc_interval and upload_age, the two stay below 1 and 7 hours.
      - alert: TierkvRecoveryPointStale
        expr: min(tierkv_recovery_loss_window_seconds) / 3600 and (min(tierkv_recovery_point_age_seconds) > 3 * 3600 or min(tierkv_recovery_loss_window_seconds) > 12 * 3600)
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: 'A loss of all disks would cost {{ $value | printf "%.0f" }} hours of writes.'
          runbook: Run `tierkv range tier` and `tierkv gc run` to see the error. No point is published during gc_paused.
  - name: tierkv-performance
    rules:
      - alert: TierkvWritesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tierkv_request_duration_seconds_bucket{class="write"}[5m]))) > 0.1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 of writes is above 100 ms.
          runbook: >-
            Divide the rate of tierkv_wal_sync_seconds_total by that of tierkv_wal_syncs_total to find a slow disk, and run
            `tierkv node drain ID` for its node. If all nodes are short of CPU, add nodes.
      - alert: TierkvColdReadsSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tierkv_request_duration_seconds_bucket{class="cold_get"}[5m]))) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The p99 of cold gets is above 1 s.
          runbook: >-
            Look for throttling and timeouts in tierkv_object_failures_total. If tierkv_cold_block_misses_total is high
            next to tierkv_cold_block_hits_total, raise block_cache_size or hot_retention.
      - alert: TierkvHotSpot
        expr: sum(tierkv_hot_spot_ranges) > 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: A range is above split_load, and no split would divide its load.
          runbook: "`tierkv status` names the key. Cache it in the application, or change the key design so that its requests spread."
      - alert: TierkvFeedConsumerLagging
        expr: max by (feed, consumer, part) (tierkv_feed_consumer_lag_seconds) > 300
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Consumer {{ $labels.consumer }} of feed {{ $labels.feed }} is {{ $value | humanizeDuration }} behind."
          runbook: >-
            If `tierkv status` shows no range without a leader and no failing bucket, the consumer is too slow: run more with --part.
            Raise feed_retention before the lag reaches it. `tierkv feed list` shows the retained bytes.
  - name: tierkv-security
    rules:
      - alert: TierkvCertificateExpiring
        expr: tierkv_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }}, or its authority, expires within 14 days."
          runbook: Run `tierkv cert create` with --overwrite and copy the pair over the old files. No restart is needed.
