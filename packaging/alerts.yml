# Prometheus alert rules. They expect one scrape job per cluster, and change no label of it.
# /usr/share/doc/epochfs/operations.md has the procedures that the descriptions name.
groups:
  - name: epochfs
    rules:
      # The range keeps the alert firing when all replicas of the shard are down.
      - alert: EpochfsQuorumLost
        expr: |
          group by (job, shard) (present_over_time(epochfs_shard_leader[1d]))
            unless on (job, shard) epochfs_shard_leader == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} has no leader
          description: Calls that need the shard wait. See "Lost server".

      - alert: EpochfsServerAwaited
        expr: group by (job, server) (epochfs_shard_awaited_server)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: Shards without a leader wait for server {{ $labels.server }}
          description: Start it, or declare it lost. See "Shard waits for a server".

      - alert: EpochfsStoreDamaged
        expr: epochfs_store_damaged_intervals > 0
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} has unrepaired damage on {{ $labels.instance }}
          description: Start all servers of the shard, and run epochfs fsck. See "Damaged data".

      - alert: EpochfsStoreRepaired
        expr: >-
          increase(epochfs_store_repairs_total[1h]) > 0
          or (epochfs_store_repairs_total unless epochfs_store_repairs_total offset 1h)
        labels: {severity: warning}
        annotations:
          summary: Damaged data was repaired on {{ $labels.instance }}
          description: Its disk or memory may be failing. See "Damaged data".

      - alert: EpochfsScrubOverdue
        expr: time() - (epochfs_store_scrub_finish_time_seconds != 0) > 30 * 86400
        labels: {severity: warning}
        annotations:
          summary: Shard {{ $labels.shard }} was not scrubbed for 30 days on {{ $labels.instance }}
          description: Raise --scrub-rate, or lower --scrub-interval. See "Damaged data".

      - alert: EpochfsReplicaMissing
        expr: epochfs_shard_healthy_replicas < epochfs_shard_replicas
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Shard {{ $labels.shard }} has only {{ $value }} healthy replicas
          description: The shard tolerates fewer further failures. See "Lost server".

      # The second term covers a discard that was acknowledged between two scrapes.
      - alert: EpochfsEpochsDiscarded
        expr: |
          epochfs_mount_discarded_epochs > 0 or increase(epochfs_mount_discards_total[15m]) > 0
        labels: {severity: critical}
        annotations:
          summary: Mount {{ $labels.instance }} has lost unsaved changes
          description: Its changes fail until `epochfs recover`. See "Discarded epochs".

      - alert: EpochfsEpochRejected
        expr: epochfs_shard_sessions{phase="rejected"} > 0
        labels: {severity: critical}
        annotations:
          summary: Shard {{ $labels.shard }} has rejected an epoch that may have been saved
          description: The edges keep it for `epochfs admin export`. See "Rejected epoch".

      - alert: EpochfsHistoryLost
        expr: epochfs_mount_history_lost == 1
        labels: {severity: critical}
        annotations:
          summary: The servers have lost a state that mount {{ $labels.instance }} had used
          description: Its calls fail until it is mounted again. See "Back up and restore".

      # An unreachable holder normally delays a request for 1.25 lease periods, by default 25 s.
      - alert: EpochfsRecallStuck
        expr: epochfs_shard_longest_lease_wait_seconds > 60
        labels: {severity: critical}
        annotations:
          summary: A request on shard {{ $labels.shard }} has waited over a minute for a lease
          description: '`epochfs status` names the holder. See "Cut office".'

      - alert: EpochfsEdgeUnreachable
        expr: epochfs_mount_connected_edges < epochfs_mount_edges and epochfs_mount_lease_valid == 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Mount {{ $labels.instance }} reaches only {{ $value }} edges
          description: Without a majority, saves wait for the datacenter. See "Lost edge".

      - alert: EpochfsSpaceLow
        expr: |
          sum by (job) (max by (job, shard) (epochfs_shard_used_bytes))
            > 0.8 * max by (job) (epochfs_capacity_bytes)
          or sum by (job) (max by (job, shard) (epochfs_shard_used_inodes))
            > 0.8 * max by (job) (epochfs_capacity_inodes)
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The file system is over 80% full
          description: Writes will fail with ENOSPC. See "Full disk".

      - alert: EpochfsDiskLow
        expr: |
          epochfs_disk_free_bytes < 0.1 * epochfs_disk_limit_bytes or epochfs_disk_headroom_bytes == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The disk of {{ $labels.instance }} is nearly full
          description: One full server makes the writes to its shards fail. See "Full disk".
