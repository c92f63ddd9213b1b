# Start-up under CPU overload

## Problem

`epochfs cluster up` took 9 s on one CPU that it shared with a busy loop, and did not finish in an
emulated guest. In a profile on one CPU, libcrypto had 43% of the samples, in the threads that run the
TLS handshakes. The slower the machine, the more connections the start-up opened.

## Causes

Two loops paid for a handshake in each iteration, and so took the CPU time of the work that they
waited for.

| Loop | Fix |
|---|---|
| A server listened before it had opened its shards. Its peers reconnected at each Raft tick, and were refused after the handshake. | It binds the address first, and listens once its shards run. |
| A new leader pings every shard. While that shard had no leader, each hello opened a connection. | `ShardChannel` keeps one connection to each member until it has found the leader. |

The first fix has a cost: a restarted server rejoins none of its shards until it has opened the last.

## Results

The default cluster of 5 servers, on one CPU beside 12 busy loops, on a machine with other load. Three
runs of each build, side by side on three CPUs. The 0.2.0 builds use `-O1`.

| Build | Duration (s) | CPU time of the nodes (s) | Accepted connections |
|---|---|---|---|
| 0.1.0 | 28–32 | 4.3–5.9 | 327–546 |
| Before the fixes | 26–36 | 5.0–5.8 | 454–566 |
| With both | 21–24 | 3.0–3.8 | 172–195 |

In one pair of runs each, the change to `ShardChannel` alone gave 32 s against 43 s, and adding the
deferred listener gave 19 s against 27 s.

## What failed

The first guess was three fixed timeouts: the handshake's 3 s, the hello's 1 s, and the 1 s after which
`Recovery` ignores a reply. Commit 8452044 adapts all three. By itself it gained nothing, because the
loops above repeat after refusals, not after timeouts.

On top of both fixes, beside 28 busy loops, its adaptive handshake timeout gave 64 s against 68 s, and
its change to `Recovery` then 56 s, in one run each. 0.1.0 did not finish within 90 s. The changes are
not in the code: they did not suffice for the guest below, and a growing handshake timeout also keeps
a client waiting longer for a paused server.

## Limit

In a 2-CPU guest under QEMU's TCG on an overloaded host, no build started 5 servers within 100 s,
including 0.1.0. With both fixes it accepted 1,415 connections, and 0.1.0 accepted 1,779. The adaptive
timeouts reduced that to about 500, and the shards elected leaders after 60 to 70 s. Until then, the
shards' threads used as much CPU time as the network threads. The untested suspect is the status
request that `Recovery` sends to each peer at each tick.
