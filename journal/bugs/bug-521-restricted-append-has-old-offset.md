# Bug 521: under a separate lock file, a write overwrites another mount's record

Status: fixed, except for a limit.

Found by an independent tester (a model).

## Symptom

A mount called `fchmod` on a log and appended. A restricted mount then appended with `RWF_APPEND`, and its next `write`
overwrote the first record.

## Cause

The update carried no size, as in bug 397, so the append left the descriptor's offset behind the real end, as in bug 65.

## Fix

A lease on the file's own access key no longer withholds its committed size. The parents and the size come from one
committed record, so the check of that path is valid.

If the writer holds the access key of an ancestor, the request for the size recalls that key. The pending write does not
delay that recall, because it has changed only the file.

## What remains

The servers must send no size while an ancestor is closed, and the `chmod` that opens it waits for no watcher. The mount
asks again each second. An append within that second has the old offset, as in bug 65, so the next `write` fails
with `ESTALE`. `test_append_follows_a_remote_append_below_a_reopened_ancestor` is an expected failure.

## Tests

`tests/reproducers/programs/write_under_lock_file_overwrites_saved_record.py` passes.
`test_append_follows_a_remote_append_below_a_changed_ancestor` failed for a `chmod` before the recall, and passes.

## Cost

Such a writer loses its exclusive lease on the ancestor, and needs a round trip to pin it again.

## Kernel source (6.12.124)

P3 forbids sending the size while the ancestor is closed, and the kernel then uses `i_size` without a request; see bugs 52 and 65.
The delay after the ancestor is opened is not a limit of the kernel.

## Failed attempts

In `attempt-521`, a `chmod` that adds search permission to a directory waits for its watchers, which read the sizes of their open files beneath it. That passes the test above, but has two defects:

- That `chmod` took 260 ms instead of 0.1 ms at a round trip of 40 ms, whenever another mount had the directory open. That includes unrestricted mounts, because no watch records its credential.
- The write still gave `ESTALE` if the file had been moved into a closed directory, and then became reachable by a `chmod`, `rename` or `link`. The mount cannot watch a directory whose path it may not learn.

A complete fix needs a replicated record of each withheld size on every shard of its paths, which each such call consults before it returns.
