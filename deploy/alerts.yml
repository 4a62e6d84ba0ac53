# Example alerts for one cluster with three replicas of each shard, scraped as job "raftvec".
# docs/guides/runbook.md says what to do about each.
groups:
  - name: raftvec
    rules:
      - alert: RaftvecNodeDown
        expr: up{job="raftvec"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"

      - alert: RaftvecNodeNotReady
        expr: raftvec_node_ready == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not finished its recovery"

      - alert: RaftvecShardLacksReplica
        expr: sum by (collection, shard) (raftvec_replica_serving) < 3
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.collection }}/{{ $labels.shard }} has {{ $value }} serving replicas"

      - alert: RaftvecShardRefusesWrites
        expr: >
          sum by (collection, shard) (raftvec_replica_serving) < 2
          or sum by (collection, shard) (raftvec_replica_leader) == 0
          or (max by (collection, shard) (raftvec_shard_voters)
          unless on (collection, shard) raftvec_replica_serving)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.collection }}/{{ $labels.shard }} has no majority or no leader"

      - alert: RaftvecCatalogHasNoLeader
        expr: absent(raftvec_node_catalog_leader == 1)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The catalog has no leader, so lost replicas are not replaced

      - alert: RaftvecDiskFull
        expr: raftvec_node_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is full"

      - alert: RaftvecDiskStalled
        expr: raftvec_node_disk_stalled == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} does not finish its writes"

      - alert: RaftvecMemoryLow
        expr: raftvec_node_memory_used_bytes > 0.9 * raftvec_node_memory_growth_limit_bytes
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has used 90% of its memory for data"

      - alert: RaftvecMemoryFull
        expr: >
          raftvec_node_memory_full == 1
          or on (instance) rate(raftvec_request_errors_total{code="MEMORY_FULL"}[5m]) > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses writes for lack of memory"

      - alert: RaftvecApiKeyFileInvalid
        expr: raftvec_node_api_key_file_errors > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} ignores {{ $value }} lines of its API key file"

      - alert: RaftvecDataRepaired
        expr: increase(raftvec_replica_repairs[1h]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has repaired damaged data"

      - alert: RaftvecReadsSlow
        expr: >
          histogram_quantile(0.99, rate(raftvec_request_duration_seconds_bucket{kind="read"}[5m]))
          > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Read p99 on {{ $labels.instance }} exceeds 50 ms"

      - alert: RaftvecOverloaded
        expr: >
          sum by (instance) (rate(raftvec_refusals_total{origin="replica",cause="OVERLOADED"}[5m]))
          > 0.01 * sum by (instance) (rate(raftvec_request_duration_seconds_count[5m]))
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses over 1% of its requests for overload"

      # A router retries a replica's other errors, so those count only once a client receives them.
      - alert: RaftvecRequestsFail
        expr: >
          sum by (cause) (
            rate(raftvec_refusals_total{origin!="replica",cause!~"RATE_LIMITED|INVALID_ARGUMENT|PERMISSION_DENIED|UNAUTHENTICATED"}[2m])
            or rate(raftvec_refusals_total{origin="replica",cause=~"GENERATION_.*|MEMORY_FULL|DISK_FULL|INTERNAL"}[2m])
          ) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Requests keep failing with {{ $labels.cause }}"
          description: &refused_tenants >-
            Most affected:{{ range printf "topk(5, sum by (collection, tenant)
            (rate(raftvec_tenant_refusals_total{cause=%q}[2m])) > 0)" $labels.cause | query }}
            collection {{ printf "%q" .Labels.collection }} tenant {{ printf "%q" .Labels.tenant }};{{ end }}

      - alert: RaftvecCallersRejected
        expr: >
          sum by (cause) (
            rate(raftvec_refusals_total{cause=~"RATE_LIMITED|INVALID_ARGUMENT|PERMISSION_DENIED|UNAUTHENTICATED"}[2m])
          ) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Callers keep getting {{ $labels.cause }} for their requests or API keys"
          description: *refused_tenants

      - alert: RaftvecRecallLow
        expr: raftvec_replica_recall < 0.95
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "A graph of {{ $labels.collection }}/{{ $labels.shard }} has recall below 0.95"

      - alert: RaftvecBackupStale
        expr: min by (collection) (raftvec_backup_age_seconds) > 60
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The newest recovery point of {{ $labels.collection }} is over 60 s old"

      - alert: RaftvecBackupExpiryFails
        expr: max by (collection) (raftvec_backup_expiry_failed) > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "Expired recovery points of {{ $labels.collection }} stay in the bucket"
