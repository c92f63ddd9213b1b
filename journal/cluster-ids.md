# Cluster ids

## Problem

A restored copy had the identity of its original, so every node had to infer a restore from history positions, addresses and
emptied edges ([restored servers](restored-servers.md)). Seven bugs remained (39, 102, 205, 548, 562, 657, 671). In each, the node's input is
the same after a replacement as beside a test of a backup, and the right action differs. Only the operator knows which it is.

## Options

| Question | Option | Decision |
|---|---|---|
| How do the servers get one id? | Hash a label that the operator types | No: a reused label repeats the id. |
| | A key in the cluster file | No: a disk that was not restored would take the new id too (bug 205). |
| | A plan file that is applied to each directory | Chosen. It also carries the revocations and the addresses of added servers. |
| How do the shards get it? | Edit each store offline | No: the replicas of one backup have applied different prefixes of the log. |
| | A newer version of the map | No: a shard may have committed a version that no server's file has, and the two would collide. |
| | Each first leader applies the plan to its own map, at the same version | Chosen. |
| Which ids does `--replace` supersede? | That of the backup | No: a second restore of one backup would miss the first restore. |
| | All lower ones, with the time in the id | No: a wrong clock would let the abandoned cluster discard the edge logs of the new one. |
| | All that the authority has issued, and 0 | Chosen. |
| What does an edge do? | It adopts one id, and refuses others | No: an empty edge would need a trusted first contact. |
| | The id is part of a log's key | Chosen. The restore no longer stops or empties the edges. |
| The sessions of the backup | Recover them from the edges | No: their epochs may follow undone changes (562), and their edges may be gone (102). |
| | End them at once | Chosen. The former procedure emptied the edges, so it lost the same epochs. |

One hazard appeared in the design. A server that started empty can lead before it has stored a map. Its recovery would have asked
the edges for the logs of id 0, found none, and ended the session without its saved epochs. So a term takes the id from the
shard's own map.

Two more followed from a server that the operator misses:

- Commands first took the id of their first map. If that came from the missed server, all others refused them. They now name an id only for
  the test of a backup.
- A release before 0.3.0 stores any newer map, with the fields that it does not know. After its upgrade, the missed server would have had the
  new id beside its old replicas. The file's format line therefore has a suffix that only newer releases write.

## What was deleted

- `ClusterCopyFilter`, in which added servers compared bootstrap addresses and polled each other. A server now refuses to start if
  all those addresses have changed, unless `previous_servers` names an old one. A cluster of one server is exempt, because it has no
  peer that a copy could reach.
- The inference of a restore from a client's position and a majority of emptied edges, with its timer for each recovery.

## What was kept

History positions, map origins, and the retention and lifting of fences on edges. The first plan was to delete them, with a
`backup` command that marks its copy. But a reverted volume snapshot or a cloned machine has no mark, and the same addresses and inode
numbers. Without those checks its old mounts would serve a lost state, and a clone would erase saved epochs on the original's edges.

## Tests

`tests/client/restore_plan_test.cpp` runs in the simulator, as do some seeds of the scenario `cluster_restore`.
`test_backup_of_each_release_can_be_restored` restores the stored clusters of 0.1.0, 0.2.0 and 0.3.0.

The upgrade, the test and the replacement of `docs/operations.md` were followed once, with three servers of 0.3.0 and without systemd. That corrected
one sentence: the restored servers wait for a missed one, instead of running without it.
