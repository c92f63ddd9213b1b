# Bug 841: a killed writer starves the reads of a growing file

Status: open.

Found by an independent tester (a model).

## Symptom

Another mount keeps appending to a file. On this mount, one process reads its end and two write there. A writer through `O_RDWR` is
killed while it waits for the inode's lock. It then survives `SIGKILL` for over 20 s, no read returns, and each remote append takes
over 1 s. In a random workload, such stalls ended when the load was stopped.

## Cause

By the code and the kernel stacks: the holder of the inode's lock, such as a direct write, sleeps on the reader's fill.
`follow_killed_write` finds the killed thread. Linux 7.3 shows its `wchan` as `fuse_file_write_iter`, which
`is_waiting_for_inode_lock` does not list, so `may_zero_gap` takes it for the holder. The fill then polls in `follow_resize` for at
least 100 ms. Since [bug 780](bug-780-thread-scan-starves-fill.md) a recall waits for the scan, but not for those polls. So the appender
gets the lease, and its extension restarts the fill's wait.

## Attempts

None was run.

## Tests

`tests/reproducers/programs/killed_writer_starves_read.py` is an expected failure. It is a race.
