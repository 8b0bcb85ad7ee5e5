# Run by `promtool test rules`. Every alert is silent for 10 minutes of health and fires once its condition has lasted.
rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="tierkv"}', values: "1x20"}
      - {series: tierkv_peers_suspected, values: "0x10 1x10"}
      - {series: 'tierkv_node_degraded{cause="slow-disk"}', values: "0x10 1x10"}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 20m, exp_samples: [{labels: "{}", value: 2}]}
  - interval: 1m
    input_series:
      - {series: 'up{job="tierkv"}', values: "1x10 0x500"}
      - {series: tierkv_replicas_leaderless, values: "0x10 4x500"}
      - {series: tierkv_led_ranges_under_replicated, values: "0x10 4x500"}
      - {series: 'tierkv_requests_total{operation="put"}', values: "0+1000x510"}
      - {series: 'tierkv_request_failures_total{reason="unavailable"}', values: "0+1x10 10+50x500"}
      - {series: tierkv_disk_at_limit, values: "0x10 1x500"}
      - {series: tierkv_backlog_bytes, values: "100x10 700+10x500"}
      - {series: tierkv_backlog_limit_bytes, values: "1000x510"}
      - {series: tierkv_object_store_failing, values: "0x10 1x500"}
      - {series: tierkv_object_expiration_announced, values: "0x10 1x500"}
      - {series: tierkv_gc_lost_objects, values: "0x10 1x500"}
      - {series: tierkv_recovery_point_age_seconds, values: "0+60x510"}
      - {series: tierkv_recovery_loss_window_seconds, values: "3600+60x510"}
      - {series: tierkv_retention_blocked_ranges, values: "0x10 1x500"}
      - {series: tierkv_disk_stalled, values: "0x10 1x500"}
      - {series: tierkv_diverged_ranges, values: "0x10 1x500"}
      - {series: tierkv_replicas_damaged_total, values: "0x10 0+1x500"}
      - {series: 'tierkv_gc_cycles_total{outcome="completed"}', values: "0+1x10 10x500"}
      - {series: 'tierkv_gc_cycles_total{outcome="failed"}', values: "0x10 0+1x500"}
      - {series: 'tierkv_request_duration_seconds_bucket{class="write",le="0.01"}', values: "0+100x10 1000x500"}
      - {series: 'tierkv_request_duration_seconds_bucket{class="write",le="5"}', values: "0+100x510"}
      - {series: 'tierkv_request_duration_seconds_bucket{class="write",le="+Inf"}', values: "0+100x510"}
      - {series: 'tierkv_request_duration_seconds_bucket{class="cold_get",le="0.25"}', values: "0+100x10 1000x500"}
      - {series: 'tierkv_request_duration_seconds_bucket{class="cold_get",le="5"}', values: "0+100x510"}
      - {series: 'tierkv_request_duration_seconds_bucket{class="cold_get",le="+Inf"}', values: "0+100x510"}
      - {series: tierkv_hot_spot_ranges, values: "0x10 1x500"}
      - {series: tierkv_feed_consumer_lag_seconds, values: "0x10 0+60x500"}
      - {series: tierkv_certificate_expiry_timestamp_seconds, values: "1220000x510"}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 10m, exp_samples: []}
      - {expr: 'count(ALERTS{alertstate="firing"})', eval_time: 8h, exp_samples: [{labels: "{}", value: 20}]}
