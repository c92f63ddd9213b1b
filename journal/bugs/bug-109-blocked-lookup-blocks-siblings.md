# Bug 109: one lookup that waits for a cut office blocks its sibling trees

Status: a limit.

## Found by

An independent tester (a model).

## Symptom

While one `stat` waits for a cut office, a `mkdir` in the same directory and a read in a sibling tree block
too.

## Cause

`lookup_slow` holds the directory's lock in shared mode during the LOOKUP (`fs/namei.c`). The `mkdir` queues
for it, and later lookups queue behind the `mkdir`. Only a reply releases the lock, and a reply needs
attributes that are unknown.

## Failed attempts

After 2 s, the LOOKUP of a `stat` failed with `ESTALE`, and the restarted call waited in the permission check
of the directory, without the lock. That passed the script, but caused [bug
529](bug-529-blocked-stat-gives-estale.md), and was undone. It could not cover `open`, which `do_filp_open`
restarts only once.

## Next step

`vfs_statx` allows three restarts, but the daemon counts one. Counting them may make that attempt safe.

## Tests

`tests/reproducers/sharing/blocked_lookup_blocks_sibling_trees.py` and `tests/cluster/test_blocked_lookups.py`
are expected failures.

## Limit

In Linux 6.12, `lookup_slow` (`fs/namei.c`) holds the directory's lock until the reply. An earlier reply must be an error, or an
answer that the cut office may already have made wrong. `do_filp_open` hides only one `ESTALE`, which other races need; that is
the failed attempt above.
