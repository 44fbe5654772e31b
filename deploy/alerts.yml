# Prometheus alerting rules. Scrape each admin_address under the job name "bulwark", every 30 s or more often.
# Each rule reads one process, so they also work for an operator who sees only its own.
groups:
  - name: bulwark
    rules:
      - alert: BulwarkProcessDown
        expr: up{job="bulwark"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The process does not answer scrapes.
      - alert: BulwarkNotReady
        expr: bulwark_is_ready == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The process cannot do its work. Its /readyz names any fault.
      - alert: BulwarkShardDown
        expr: bulwark_agent_is_shard_down == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A shard does not answer this agent. Its keys and jobs get 503, and issued keys avoid it.
      - alert: BulwarkReplicaAbsent
        expr: bulwark_ledger_absent_replicas > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A replica of this leader's shard is down or catching up. Without three, the shard takes no jobs.
      - alert: BulwarkReplicaExcluded
        expr: bulwark_ledger_has_excluded_replica == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: The shard has stopped counting an absent replica.
      - alert: BulwarkArchiveLags
        expr: bulwark_archive_lag_seconds > 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: A restore from this archive would lose more than 2 s of its shard's jobs.
      - alert: BulwarkJobsExpire
        expr: increase(bulwark_ledger_terminal_jobs_total{state="expired"}[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: Jobs miss their deadline.
      - alert: BulwarkOverload
        expr: increase(bulwark_agent_submissions_total{outcome="overloaded"}[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The agent answers 429. Add a group, a shard or bandwidth.
      - alert: BulwarkSubmissionsFail
        expr: increase(bulwark_agent_submissions_total{outcome=~"unknown|contributor_failed"}[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The agent answers 503 or 424.
      - alert: BulwarkChecksIncomplete
        expr: increase(bulwark_agent_incomplete_submissions_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: Consortium-wide checks lack a bank, so none is approved.
      - alert: BulwarkUnusablePosition
        expr: increase(bulwark_agent_unusable_contributions_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: An unusable position of this bank has made a job fail.
      - alert: BulwarkChangeMissed
        expr: increase(bulwark_agent_postgresql_snapshot_mismatches_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: A snapshot has corrected a change that the PostgreSQL change log did not name.
      - alert: BulwarkUnattributedLoans
        expr: bulwark_agent_book_unattributed_loans > 0
        labels: {severity: warning}
        annotations:
          summary: Checks miss the debt of loans whose holder has an unreadable ID.
      - alert: BulwarkCallbacksPending
        expr: min_over_time(bulwark_ledger_pending_callbacks[5m]) > max_over_time(bulwark_ledger_pending_callbacks[5m] offset 10m)
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: Undelivered callbacks keep rising, so an agent or a webhook is down.
      - alert: BulwarkMemberDown
        expr: bulwark_worker_live_members < 5 and bulwark_worker_has_key == 1
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A member of this worker's group is down. Without three, the group takes no jobs.
      - alert: BulwarkStockLow
        expr: bulwark_worker_stock_blocks < 1000 and bulwark_worker_is_coordinator == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Jobs consume triples as fast as the group makes them.
      - alert: BulwarkListenerFull
        expr: increase(bulwark_evicted_connections_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: A listener is full, and closes its longest idle connections.
      - alert: BulwarkCertificateExpires
        # Automatic renewal of a public certificate usually starts 30 days before its expiry.
        expr: >-
          bulwark_certificate_expiry_timestamp_seconds{certificate!="api"} - time() < 60 * 86400
          or bulwark_certificate_expiry_timestamp_seconds{certificate="api"} - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: A certificate expires soon, after which the process cannot connect. Renew it.
      - alert: BulwarkKeyRefreshPending
        expr: bulwark_worker_is_key_refresh_pending == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The former key shares are still valid. All five members must run and have the revision.
      - alert: BulwarkRecordRefused
        expr: increase(bulwark_refused_records_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A peer has a cluster record of another branch or signing key. Install the newest bundle.
      - alert: BulwarkHandshakesFail
        expr: increase(bulwark_transport_failed_handshakes_total[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: A peer has another revision of the topology, or a replaced identity.
