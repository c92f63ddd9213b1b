# A whole office behind one link

## Problem

The estimates of builds per link were computed from bytes. Nothing had run many machines with debug
information against a saturated link. [docs/performance.md](../docs/performance.md#a-whole-office) has
the method and the current figures.

## Decisions

| Question | Choice |
|---|---|
| Which commits | A fixed shuffle of the newest 101, so that no two of the 60 builds are equal. Consecutive commits on one machine would make a delta encoding look better than it is. |
| A flush after each build | Yes. Without it, the next `git clean` cancels outputs that still wait for the link. |
| A fixed number of builds, or a fixed time | Three builds. The slowest machine's last build meets less competition, which favors the limited link. |
| The project's option that removes the directory from its outputs | Off, because most projects have none. |

## Runs

One run per row. Seconds per build, of the median and the slowest machine.

| Program | Link | First build | Later builds | MB sent per later build | Reconnections |
|---|---|---|---|---|---|
| ext4 | | 29.1; 43.8 | 29.8; 43.6 | | |
| 5192d5c | Unlimited | 48.1; 55.7 | 42.8; 48.7 | 58 | 0 |
| 5192d5c | 100 Mbit/s | 144; 213 | 116; 140 | 88 | 218 |
| An idle timeout of 20 s on bulk connections (clang, `-O1`) | 100 Mbit/s | 131; 148 | 106; 115 | 71 | 93 |

The link carries 12.5 MB/s, so 58 MB per build cannot take less than 93 s. The goal of 47 s allows 29 MB,
and only if the upload is spread evenly. Reading a finished checkout downloads 38 MB, so folding the
temporary files cannot be enough: the goal needs [deltas](deltas.md) against other builds.

Each edge received 15.8 GB in the unlimited run, which is 263 MB per build.

## Wrong guesses

- I expected the same bytes on both links. One first build sent 221 MB instead of 61. On the saturated
  link a round trip took 210 to 320 ms, and TCP sent a third of the bytes again. Three losses of one
  segment outlast the idle timeout of 3 s, and after a reconnection the mount sends every batch in flight
  again. Packets of 60,000 bytes on a share of 5 Mbit/s probably lose more than a real link would.
- I expected the longer timeout of the bulk connections to end that. It removed 57% of the
  reconnections. The rest are probably timeouts of the control connection, which keeps its 3 s to detect
  a lost server. The log does not say which connection closed.

## Replacing only the control connection

Twelve mounts of a local cluster without edges each copied 10 MB of random data. Their network namespace
had `tbf rate 30mbit` with `pfifo limit 50` on its loopback device, and an MTU of 60,000. About 45% of the
packets were dropped. Three simultaneous runs per row, on a busy machine.

| After a timeout of the control connection | MB sent for 120 MB | Full reconnections | Seconds |
|---|---|---|---|
| Replace all connections | 175–187 | 16–19 | 42–46 |
| Replace only that one, once | 154–182 | 7–17 | 39–43 |
| **And again while the bulk connections send or receive** | 145–156 | 7–10 | 36–39 |

I expected one attempt to suffice, but a handshake meets the same loss. Keeping the bulk connections
without progress was not built: after a cut they would wait for TCP's backoff. The sent bytes include
7 MB of link probes. The remaining reconnections still resend their batches.

## Open points

- The unlimited link costs 1.44 times ext4, with every CPU busy.
