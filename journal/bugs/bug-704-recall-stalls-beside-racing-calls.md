# Bug 704: a recall stalls beside racing calls on one file

Status: open. The traced stall of this kind is fixed as [bug 3607](bug-3607-write-back-ends-resize.md).

Found by an independent tester (a model).

## Symptom

Twenty workers each raced four random data calls on one file from three mounts, one of them 80 ms away. Without a fault, but
at a load average of 110 to 350, 2 of 10 runs stalled: one for over 50 s, and one for 13 s until the run was stopped.

## Cause

Unknown. In the second run, the distant mount had not released two files, and the oldest rounds of six workers had all begun
within 1.5 s. That suggests one common event, such as a starved thread, and not a race on one file.

## Attempts

Eight runs of 120 to 420 s, at a load average of about 250 to 390, did not show it. Six used a build that logged slow recalls.
The slowest lasted 5.3 s. In the two drains that were examined, a fill was held during a hole punch, and the drain went on only
after it had taken that punch for stalled. Whether a remote write into the hole is safe then was not tested. Four runs also
looked for a runnable thread without CPU time for 1.5 s, and found none.

[Bug 780](bug-780-thread-scan-starves-fill.md) also stalled a file without limit under load, but nothing shows that it caused these
two runs. Before its fix, a variant of the script below with mappings and 1,500 idle threads did not stall in one run of 45 s.

## Tests

`tests/reproducers/history/racing_data_calls_stall.py` is an expected failure that follows the description above, because the
original script was not kept. It is a race, and has not shown the stall.

## Later attempt

Bugs 902 and 1051 were stalls of the same kind, and are fixed. After that, one run of the script at a load average above 100 logged no drain
of 1 s or more on a file with a held request. Nothing shows that they caused the two stalls.

## Trace

The workload of `tests/reproducers/leads/read_beside_io_uring_truncations_gives_eio.py` stalled single calls for 30 to 68 s in 3 of 3 runs on Linux 7.3, with `ftruncate` and with
io_uring. No session expired, and other mounts kept changing the file. Kernel stacks and a build that logged each wait of a fill showed this cycle:

1. A truncation has its reply, holds the lock of the inode, and sleeps on the page of a fill in `fuse_do_setattr`.
2. The daemon no longer tracks that call as a resize. So a recall does not wait for it, and another mount shrinks the file.
3. The kernel ignores each refresh of the smaller size. The fill would fail after three of them at one size, but the next recall postpones it first.
4. The other mount's next size resets that count.

Step 2 is bug 3607. Nothing shows that this cycle caused the two original stalls.
