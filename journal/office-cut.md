# An office cut just after a mkdir

## Problem

A build in a cut office should pause and lose nothing. The promise check reported the opposite once in
about 150 judged cuts: 107 unsaved mutations of a new tree were discarded, with `EIO`. Nothing saved
was lost. An earlier report with the same symptom had been attributed to the prefetch, and 75fe154
fixed it only for directories that the session itself created.

## Cause

A `mkdir` in another session's directory does not ask for edge backing, and a contended or hot
directory never gets it, so that a cut office cannot block a shared parent. Such a mutation is safe
only once it is committed, 10 ms and a round trip later. If the cut comes first and another office
then needs the parent, the shard revokes the lease. Recovery rejects that epoch and all after it.

A simulated cluster with two sites reproduces it every time:

| Steps | Result |
|---|---|
| Site 1 creates `/builds`. Site 0 creates `/builds/b`, is cut at once, and creates a file in it. Site 1 calls `stat` on `/builds`. The cut ends after 60 s. | Discarded: `no exclusive lease on position=1` |
| The same, with 100 ms before the cut | Nothing lost |
| The same, without the `stat` | Nothing lost |

## Options

None is built, and the check is unchanged, so `test_promises.py` can fail on this.

| Option | Cost |
|---|---|
| Edge-back the parent's status | A cut office blocks every path walk through the parent. |
| Return from the `mkdir` only after its commit, and repeat it in the next session if it was rejected | A round trip more for each such call, and a discard of one epoch that must not raise `EIO`. It does not cover a mutation by another thread in between. |
| Edge-back only the name, and let recovery merge the change into the parent as for a [hot directory](hot-directories.md) | Recovery has to recall the status first. Listings of the parent wait for the cut office, but path walks do not. |

The last looks right, because it blocks only what the office was changing.
