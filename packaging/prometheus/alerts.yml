# Alerts on the metrics of `fairfs monitor`, one or more for each promise in docs/guarantees.md.
groups:
  - name: fairfs
    rules:
      - alert: FairfsDataHasOneCopy
        expr: fairfs_replica_groups{state="degraded"} > 0
        for: 1m
        labels: {severity: warning, promise: durability}
        annotations: {summary: "{{ $value }} replica groups have one full copy"}
      - alert: FairfsDiskReturnsBadData
        expr: increase(fairfs_disk_read_errors_total[10m]) > 0
        labels: {severity: warning, promise: consistency}
        annotations: {summary: "Disk {{ $labels.disk }} failed reads or checksums; run fairfs fsck"}
      - alert: FairfsJobBelowShare
        expr: >-
          avg_over_time(fairfs_job_delivered_share[1m]) < 0.8 * avg_over_time(fairfs_job_entitled_share[1m])
          and fairfs_job_entitled_share > 0.001
        for: 1m
        labels: {severity: warning, promise: share}
        annotations: {summary: "Job {{ $labels.job_name }} gets under 80% of its share"}
      - alert: FairfsRequestsOverdue
        expr: max_over_time(fairfs_job_overdue_requests_per_second[1m]) > 0
        for: 2m
        labels: {severity: warning, promise: waiting}
        annotations: {summary: "Requests of job {{ $labels.job_name }} wait over 2 s on a server"}
      - alert: FairfsDataUnavailable
        expr: fairfs_replica_groups{state="unavailable"} > 0
        for: 30s
        labels: {severity: critical, promise: availability}
        annotations: {summary: "{{ $value }} replica groups have no full copy online"}
      - alert: FairfsNoMetadataLeader
        expr: fairfs_metadata_leader_up == 0 or absent(fairfs_metadata_leader_up)
        for: 30s
        labels: {severity: critical, promise: availability}
        annotations: {summary: "No metadata leader answers, or fairfs monitor is down"}
      - alert: FairfsNeedsAttention
        expr: fairfs_problems > 0
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "A server or disk is down or nearly full; see fairfs status"}
