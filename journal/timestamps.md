# Timestamps

## Problem

Each mount stamped its mutations with its own wall clock. An edit on a machine that was 5 s behind moved
`mtime` backwards, and `make` on another machine kept a stale output.

## Options

These were compared by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| The shard stamps at commit | A time that a program has seen would change, and folded and unfolded replay would differ. |
| At least the object's previous time | `make` compares different files. One fast client would move all others ahead. |
| The midpoint of each renewal, as NTP does | It is off by the link's asymmetry even on a synchronized machine. `make` warns of any time in the future, and `find -newer` compares with local files. |
| The lower bound from each renewal | Always 20 ms behind the local clock, with the same comparisons failing the other way. |
| The local clock, clamped to both bounds | Chosen. |

## Why the error does not reorder edits

The upper bound is ahead of the servers by at most the delay to them, and the lower bound behind by at
most the delay back. A change must travel to the servers, and a grant back, before another mount can see
it. So that mount's lower bound has passed the change's time by then.

That argument assumes one server clock and samples as fast as the messages. Two rules cover the rest:

- A client's next timestamp exceeds every change time that it has received, and its own last one. This
  orders edits across home shards and leader changes. Modification times are not used, because programs
  set them.
- It follows such a time only up to 10 s ahead. Otherwise one server with a wrong year would freeze
  the times of every mount that had seen its files.

The bounds are offsets from the monotonic clock, which counts a suspend, so a step of the local wall clock
moves a timestamp only within them. Each renewal is intersected with the earlier bounds, widened by
500 ppm, so a renewal that waited behind a full link loses no precision. A contradiction replaces them.

## Checks

`tests/client/timestamp_test.cpp` covers clocks that are a day off, steps, a suspend, a server that is 3 s
ahead and a leader change to one that is 4 s behind. `tests/cluster/test_timestamps.py` shifts a real
mount's clock by an hour in each direction.
