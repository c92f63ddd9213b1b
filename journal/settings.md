# Settings that two nodes can disagree on

## Problem

Each node reads its own copy of the cluster file. After `lease` was lowered from 20 s to 5 s and the
servers were restarted, the coordinator expired a partitioned session after 5 s while its mount kept
using the lease for 18 s. Another mount's write was invisible there for 12 s.

## Options

| Option | Assessment |
|---|---|
| Put the settings in the replicated map | Shards and mounts still adopt a new map at different times. |
| Send the duration with each renewal | A new leader must honor the longest promise that may be outstanding, so lowering needs a second stored value and a timer. |
| Store the duration in the session's record when it opens (chosen) | One value, chosen by one node. A change reaches a mount only with its next session. |

## Audit

| Setting | Who decides | Effect of a disagreement |
|---|---|---|
| `lease` | The coordinator, once per session | None |
| `capacity` | The root shard's leader | The limit changes with the leader. Issued grants stay valid, because the pool only stops lending. |
| `rebuild_delay` | Each leader | A rebuild or an absence record comes earlier or later. Both are safe at any time. |
| `root_uid`, `root_gid` | The first leader of the root shard | None |
| Server addresses | Each node | A wrong address reaches no replica, or one that answers under its own id. |
| A site's edges | The coordinator, at each attachment | A mount attaches only to the coordinator's list, and recovery reads the list in the session's record. |
| Server, shard and replica counts | The data directory, and the cluster map | A server refuses to start on a directory with other counts, and replicas ignore a peer with other counts. |
| The format version | The root shard's leader | It rises only after every server has reported that it supports the new one. |
