# Journal

Each file records one design decision: the problem, the options with their measurements, and what failed. It describes
the code at that time; [the manual](../docs/architecture.md) describes the present.

[bugs/](bugs/) has one file per bug, with its symptom, cause, fix and test. [Unmerged changes](unmerged-changes.md) lists code that is only in the history.

## Leases and sharing

- [Leases](leases.md)
- [Lease storage](lease-storage.md)
- [Requests overtake a waiter whose recall is overdue](overdue-recalls.md)
- [Prefetch](prefetch.md)
- [Prefetches after recalls](prefetch-after-recalls.md)
- [Records that a grant omits](omitted-records.md)
- [Readers beside a writer](status-reads.md)
- [Hot directories](hot-directories.md)
- [Hot files, and changes on the servers](hot-files.md)
- [Contended links and names](hot-names.md)
- [File locks](file-locks.md)
- [Reclaiming file locks after an expiry](lock-reclaim.md)
- [Isolations shorter than the lease](session-timeout.md)
- [Silent readers](idle-sessions.md)
- [Office cuts and shared objects](office-cut.md)
- [Edge backing on another session's object ends 2 s after its last change](idle-edge-backing.md)
- [The scenario shared-tree](shared-tree.md)
- [Timestamps](timestamps.md)
- [Enforcing restricted credentials](trust.md)

## The client

- [The client's cache and operations](client.md)
- [Packed records and the overlay](packed-store.md)
- [Bounding the resident size of a mount](memory_limit.md)
- [FUSE over io_uring](ring-transport.md)
- [Wait queues](wait-queues.md)
- [Throughput of one writer](write-throughput.md)
- [Renaming and deleting more files than the cache holds](many-files.md)
- [Data versions and the persistent cache](persistent-cache.md)
- [The office cache](office-cache.md)

## Saves and commits

- [What `close` waits for](close-durability.md)
- [The edge's log](edge-log.md)
- [How long epochs are held, and how batches are cut](fold-time.md)
- [Folding large files, compressing for the edges, and bounding the backlog](backlog.md)
- [Commit protocol](commit-protocol.md)
- [The cost of a commit](commit-performance.md)
- [Large batches](large-batches.md)
- [Flow control](flow-control.md)
- [Deltas on the uplink](deltas.md)
- [Eviction](eviction.md)
- [The first error after a discard](discard-errors.md)

## The kernel interface

- [Keeping the kernel's caches coherent](kernel-interface.md)
- [Splitting `Coherence` by state](coherence-split.md)
- [The cost of the kernel interface](kernel-performance.md)
- [A build on saturated CPUs](saturated-cpus.md)
- [Shared writable mappings](shared-mappings.md)
- [Truncations of the page cache](page-cache-truncation.md)
- [One rule for the kernel's size](resizes.md)
- [The daemon needs root](root-only-daemon.md)
- [A second ESTALE in a restarted call](restarted-calls.md)
- [Rules that depend on the calling process](process-rules.md)
- [Matching ext4](posix.md)

## Storage and space

- [Storage layout](storage-layout.md)
- [Repairing damage by key, and never starting a shard empty](damage-repair.md)
- [Masking damaged table blocks instead of overwriting them](masking-damaged-blocks.md)
- [Small writes](small-writes.md)
- [Files larger than one server](large-files.md)
- [Space](space.md)
- [The space that cached pages need](held-space.md)
- [Snapshots](snapshots.md) (off: no command reads one)

## Replication and the network

- [Consensus](consensus.md)
- [Failover](failover.md)
- [Slow tasks and the leadership](slow-tasks.md)
- [Snapshot renewal](snapshot-renewal.md)
- [Membership](membership.md)
- [Restored servers](restored-servers.md)
- [Cluster ids](cluster-ids.md)
- [The end of an upgrade](upgrade-end.md)
- [Transport](transport.md)
- [Handshakes under overload](handshake-overload.md)

## Operations

- [Observing and deploying](operations.md)
- [Settings that two nodes can disagree on](settings.md)
- [Import](import.md)
- [The local cluster and the cluster file](local_cluster.md)
- [Start-up under CPU overload](slow-start.md)

## Tests and reviews

- [Simulation](simulation.md)
- [A model of the kernel under the FUSE code](kernel-model.md)
- [The independent check of the promises](promise-check.md)
- [Review of changed tests](test-review.md)
- [Review of the tests that 0.4.0 changes](test-review-0.4.0.md)
- [Review of the tests that 0.4.1 changes](test-review-0.4.1.md)
- [Design review](design-review.md)
- [Last checks of 0.3.0](final-checks.md)
- [Checks of 0.4.0](checks-0.4.0.md)
- [Checks of 0.4.1](checks-0.4.1.md)
- [Audit of 0.4.0's journal and history](audit-0.4.1.md)
- [The known issues of 0.3.0](known-issues-0.3.0.md)
- [A stock system under QEMU](stock-system.md)
- [The duration of test.sh](test-time.md)

## File data

- [Packs: large blocks outside Raft](packs.md)

## Measurements

- [The baseline](baseline.md)
- [The benchmark suite](benchmark-suite.md)
- [Where the time goes](where-the-time-goes.md)
- [The figures of 0.1.0](performance-0.1.0.md)
- [A whole office behind one link](office-builds.md)
- [Scale: 1,000 clients, 20 servers, 40 million files](scale.md)
