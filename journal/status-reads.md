# Readers beside a writer

## Problem

Every read of an object took its lease from the writer, and three such recalls made it contended, so the
writer lost its edge backing for 30 s. After one `ls`, a writer fell from 186 to 16 files/s. A `du` of 1,000
files did not finish in 20 s, because each file and each name cost two round trips.

## Reading a status

| Option | Result |
|---|---|
| The holder sends its status | Rejected. A restricted credential can hold a status that it may not set, and could forge it. |
| The shard answers with any status after the barrier | Rejected. A later change can be committed before the holder's kernel, or a hot directory on another shard, shows it. |
| The shard answers only with the version at the barrier, and otherwise recalls | Chosen. In 1,000 simulation seeds, 35 of 1,473 barriers were overtaken. |
| The holder keeps a status for a fixed time after a change | Rejected. A daemon that cannot recognize a permission check would pay two round trips per `stat` beneath a slowly changing directory. |
| The holder keeps a status while it has uncommitted changes | Chosen. Each barrier commits them, so the second read of an unchanged object gets the lease. |

Snapshots are optional for an operation, because two of them in one attempt would not show one state.
Hot objects, barriers and the polled sizes of open files share one message and `StatusSnapshots`. The
polled sizes wait for no barrier: an idle descriptor must not make the writer flush every second.

## Listings

Barriers alone left `ls -l` and `du` unfinished, since names and access keys need leases. Commit db67115 adds two parts.
It is not merged.

- **Handover.** The release of a listing also lowers the closed files. It is the only release of keys that
  were not recalled, so the shard ignores each key that it has granted to the holder since the recall.
- **Scans.** The reader defers the writer's recall while it makes progress through the object.

The first version gained nothing. Traces showed two causes: the writer's recall overtook the grant of the
listing, and the writer's waiting request claimed the directory's status, so the reader did not get it.

## Measurements

Real mounts at 40 ms, 8 vCPUs, `-O1`, one run each. The writer creates at most 800 files/s. Its rate
without a reader varied from 131 to 662 files/s, so the percentages are rough.

| Reader | Before | Barriers | With handover and scans |
|---|---|---|---|
| One `ls`: files/s before and 5 s after | 186, 16 | 131, 134 | |
| `stat` of a log and its directory every second: writer's rate | 12% | 82%, and 106% in a second run | |
| `tail -f`: writer's rate | | 48% | |
| `du` | Over 6 s, writer at 8% | Over 6 s | 0.6 to 1.0 s |
| `ls -l` | Over 6 s, writer at 3% | Over 6 s, writer at 21 to 25% | Over 6 s |

## Remaining steps

1. With the handover, `simulate_mounts 1346` reports `ESTALE` from a rename. The cause is not known.
2. A scan that is interrupted continues with one name per two round trips. A lookup after such a scan
   should request the whole listing again. Whether that explains `ls -l` has not been traced.
3. A scan stalls the writer for its whole duration. To avoid that, the reader would keep the present names
   and release only the absent ones.
