# Slow tasks and the leadership

## Problem

One thread ran a shard's Raft protocol, its file system logic and its RocksDB writes. Any task above
1 s caused an election. The next leader then ran the same task, so a shard could stay without a leader
for good. Bounding each task is necessary, but a cold disk or a write stall has no bound.

## Options

| Option | Assessment |
|---|---|
| Check for overdue heartbeats between events | The previous design. It covers long queues, but no long task. |
| A longer election timeout | Not built. It delays every failover and only moves the limit. |
| Raft on its own thread | Not built. Each commit would cross threads twice, and the simulator would need two runtimes that fail together. |
| The transport repeats the keepalive, and the store is written in the background | Chosen. Protocol code keeps one thread. |

The two halves cover different members. Only a leader runs file system tasks, and during one it needs
only to be heard: its timeouts count ticks, so it suspects nobody afterwards. The only long work of a
follower is the store. A keepalive carries no promise, so a late one is safe, and servers of 0.1.0
already understand it. A paused process stops its network threads too, and is replaced as before. For
leaders that are paused one after another, the election timeout grows.

A reply waits for the commit and no longer for the store, because the leader pins the changed pages
anyway. That kept the extra thread out of the commit's latency. The servers' CPU time for 500 separate
flushes was 2.0, 1.7 and 2.0 s before, and 1.8, 1.7 and 1.8 s after.

## What the blocked thread used to provide

| It also | Replacement |
|---|---|
| Limited how far the log ran ahead of the store | A replica stops acknowledging at a lag of 16 MiB. |
| Removed a leader with a failed or full disk | It hands over after 10 s without a finished write, if a healthy voter exists. |
| Removed a deadlocked leader | The repetition ends after 30 s. |
| Kept a snapshot of the store equal to the applied position | The position is read from the snapshot. |

## Traps

- A task's messages are written when it ends. One that it had queued would have blocked the keepalive
  behind it, so the network thread takes over that write.
- The other connections of a busy leader time out after 3 s, and a closed connection used to start an
  election at once. Now only the last connection of a peer does.

## Evidence

A test stops the leader's shard thread with `ptrace` for 6 s. Version 0.1.0 elects another leader, and
this design does not. In the simulator, tasks of 15 s and store writes of up to 8 s cause no election.
