# Edge backing on another session's object ends 2 s after its last change

## Problem

A mount made `ci/job-1`, published a directory and edited one file. Its office was cut 10 s later. Three calls of another
office on other names in those directories blocked for the whole cut, because edge backing lasted 30 s (bug 110).

## Options

| Option | Result |
|---|---|
| 30 s | 3 of 3 calls still blocked after 45 s |
| Always 2 s | Not built. Each compilation above 2 s would cost a request. |
| 2 s, but 30 s for an object that is changed again within 30 s of its lowering | Chosen. 0 of 3 blocked after 45 s. |

The lease is lowered by an ordinary recall, behind the commit of its changes. Pins keep their 30 s. An edge-backed access key
of an ancestor would block every path walk through it, so it is lowered to a pin. Lowering it to shared mode would stall
the next mutation beneath it.

## Cost

A synthetic build wrote 220 files into 20 directories of another mount, with pauses of 0.1 s and four of 3 s. The round trip
was 40 ms. Each pair of runs was concurrent, on a machine with a load average above 100. The new binary was built with `-O1`, and
lacked the lowering to pins and the fix below.

| | Total, s | In calls, s | Lease requests |
|---|---|---|---|
| 0.3.0 | 36.9, 36.5, 36.3 | 3.2, 2.7, 2.5 | 37, 26, 30 |
| 2 s | 37.3, 36.8, 36.6 | 3.6, 3.1, 2.9 | 57, 45, 43 |

That is up to one request for each directory to which the build returns. A tree that the session created is not affected.

## What failed

`Prefetch.ReplacingFilesAboveAnotherClientsFinishedEditsCostsNoRoundTripPerFile` rose from 10 to 51 round trips. A holder
infers that others take over its finished work from their recalls, and readers no longer needed any. The lowering of a changed
file now counts like such a recall, which gives 23. The cause of the remaining 13 is unknown.

## Listing the blocked paths

`epochfs admin leases` reads the shards' lease tables, not the mounts, so it works during a cut. It resolves paths from committed
entries, because a lease on a blocked directory would wait. Each query reads about 4,096 records. It omits pins: they are on the
ancestors of what is listed, or of what was changed within 30 s.
