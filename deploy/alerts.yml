# Example Prometheus alert rules. They assume that nodes are scraped under the job name `kopra`.
# docs/operations.md has the action for each.
groups:
  - name: kopra
    rules:
      - alert: KopraNodeDown
        expr: up{job="kopra"} == 0 or kopra_ready == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} serves no requests. `kopra status` shows the remaining fault tolerance."

      - alert: KopraNoMajority
        expr: rate(kopra_request_errors_total{code="NO_MAJORITY"}[1m]) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} refuses requests because it cannot reach a majority of sites."

      - alert: KopraPeerUnreachable
        expr: kopra_peer_suspected == 1 or kopra_peer_relayed == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no working direct link to {{ $labels.peer }} in site {{ $labels.site }}."

      - alert: KopraOverloaded
        expr: rate(kopra_request_errors_total{code="OVERLOADED"}[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses requests because a queue is full."

      - alert: KopraSlowCommits
        expr: >
          histogram_quantile(0.99, sum by (instance, le)
          (rate(kopra_request_duration_seconds_bucket{operation="commit"}[5m]))) > 0.25
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: "The p99 commit latency of {{ $labels.instance }} is above 250 ms."

      - alert: KopraWalStalled
        expr: kopra_wal_stalled == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} does not complete syncs."

      - alert: KopraNodeProblem
        expr: kopra_problems > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The host or configuration of {{ $labels.instance }} needs a repair, which `kopra status` names."

      - alert: KopraStoreStuck
        expr: kopra_store_stuck == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "The store of {{ $labels.instance }} makes no progress."

      - alert: KopraDiskFillsUp
        expr: predict_linear(kopra_disk_free_bytes[6h], 24 * 3600) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "The disk of {{ $labels.instance }} will be full within a day."

      - alert: KopraDiskFull
        expr: kopra_disk_full == 1
        labels: {severity: critical}
        annotations:
          summary: "The free space of {{ $labels.instance }} is below its reserve, and it refuses new data."

      - alert: KopraCatchUpStalled
        expr: min_over_time(kopra_lagging_groups[15m]) > 0 and deriv(kopra_lagging_groups[15m]) >= 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The number of lagging groups on {{ $labels.instance }} is not falling."

      - alert: KopraQueueDelay
        expr: kopra_oldest_message_age_seconds > 300
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A queued message on {{ $labels.instance }} is more than five minutes old."

      - alert: KopraTimerDelay
        expr: kopra_oldest_due_timer_age_seconds > 300
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "A timer on {{ $labels.instance }} has been due for more than five minutes."

      - alert: KopraRestoreUnfinished
        expr: max(kopra_restore_unfinished) == 1
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: "A restore of the cluster is unfinished, so no queued message is delivered."

      - alert: KopraDeadLetters
        expr: kopra_dead_letters > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Groups on {{ $labels.instance }} could not apply {{ $value }} messages. `kopra dead-letter list` names them."

      - alert: KopraProcedureQuarantined
        expr: kopra_procedure_quarantined > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has quarantined procedure {{ $labels.procedure }}. Its log has the reason."

      - alert: KopraProceduresNotLoaded
        expr: kopra_procedure_version_loaded == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot load the deployed procedures. `kopra status` has the reason."

      - alert: KopraMoveStalled
        expr: >
          max by (job) (kopra_pending_moves > 0 and changes(kopra_pending_moves[30m]) == 0)
          and sum by (job) (rate(kopra_copied_bytes_total[30m])) == 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: "Shards wait to move, and no node copies any. `kopra status` has the reason."

      - alert: KopraBackupOverdue
        expr: time() - max by (job) (kopra_last_backup_timestamp_seconds) > 26 * 3600
        for: 1h
        labels: {severity: warning}
        annotations:
          summary: "No backup of the cluster from the last 26 hours has finished."

      - alert: KopraReplicasDiverged
        expr: increase(kopra_diverged_groups_total[1h]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} found replicas of a group with different rows. Its log names the group."

      - alert: KopraCertificateExpires
        expr: kopra_certificate_expiry_timestamp_seconds - time() < 30 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: "A certificate of {{ $labels.instance }} expires within 30 days."
