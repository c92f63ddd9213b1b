# Start-up on a very slow machine

## Problem

In an emulated guest, `epochfs cluster up` sometimes did not finish within 150 s. This is open.

## Suspected causes

A review found three fixed timeouts that restart work which would have completed later. All three need
an exchange between servers to take a second or more.

| Timeout | Effect | Drafted change |
|---|---|---|
| `Recovery` draws a new round id every 10 ticks | A status reply that takes longer is ignored, so the replica never verifies itself. | Keep one id for the whole start, and only clear the replies periodically. |
| `ShardChannel` waits 1 s for its hello | It reconnects, and the new handshake adds to the load. | Double the timeout after each expiry. |
| A handshake must end within the connection's idle timeout | It is repeated with the same limit. | Extend the limit per address from the measured duration. |

The changes were not tested to the end, and are not in the code. A test for the first delays every
status reply by 3 s and expects a commit.
