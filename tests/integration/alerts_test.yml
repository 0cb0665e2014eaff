# Input for `promtool test rules`.
rule_files: [../../packaging/prometheus/alerts.yml]
evaluation_interval: 15s
tests:
  - interval: 15s
    input_series:
      - {series: 'fairfs_replica_groups{state="degraded"}', values: 0x40 3x40}
      - {series: 'fairfs_replica_groups{state="unavailable"}', values: 0x40 1x40}
      - {series: 'fairfs_disk_read_errors_total{disk="1"}', values: 0x60 2x20}
      - {series: 'fairfs_job_entitled_share{job_name="ocean"}', values: 0.5x80}
      - {series: 'fairfs_job_delivered_share{job_name="ocean"}', values: 0.45x40 0.3x40}
      - {series: 'fairfs_job_overdue_requests_per_second{job_name="ocean"}', values: 0x40 5x40}
      - {series: fairfs_metadata_leader_up, values: 1x40 0x40}
      - {series: fairfs_problems, values: 0x40 2x40}
    promql_expr_test:
      - {expr: ALERTS, eval_time: 9m, exp_samples: []}
      - expr: count(ALERTS{alertstate="firing"})
        eval_time: 19m
        exp_samples: [{labels: "{}", value: 7}]
