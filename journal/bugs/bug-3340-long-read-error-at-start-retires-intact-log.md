# Bug 3340: a read error of several seconds at a start retires intact files

Status: fixed. No release has it.

Found by a reviewer (a model), who read the fix of bug 3067.

## Symptom

A majority of a shard's servers, or of a dead mount's edges, starts while reads of `FORMAT` or of a log segment give `EIO` for over 2 s and writes work. Each moves
those files to `damaged/`. Saved data then stays unavailable after the errors have ended, until an operator moves the files back. 0.4.0 exited and tried again.

## Cause

`read_file_with_retries` takes an `EIO` of two seconds for damage.

## Fix

No duration proves that a read error is permanent, so a retirement can now be undone.

- `EIO` is damage only if a new file in the same directory can be read from the disk. During an outage of the whole disk the start fails, as in 0.4.0.
- An unreadable `FORMAT` is written again, and retires nothing.
- `current/retired-log` links to the retired log, which a thread reads again at doubling intervals. Once it is intact, the node restarts and moves it back.
- An edge appends the records of its later log. Until then a majority of such edges blocks the recovery, because they have new disk ids.
- A replica deletes the link before its first vote or acknowledgement. It reaches that point only if a majority has kept its entries.

A reviewer (a model) found three defects in the first version. An edge deleted the linked log when it retired the next one. The link outlived a rollback to 0.4.0, so a start now
ignores it beside a complete log. A rewritten `FORMAT` or `IDENTITY` lost the time that shows the store's origin.

Retiring only after several starts was rejected: that is a longer timeout, and keeps a node with one bad sector down for as long.

## Tests

`tests/reproducers/faults/read_errors_at_start_retire_intact_logs.py`, also with `--edges`, fails without the fix. `StorageDirectoryTest` covers the outage, `FORMAT` and both kinds of log.

## Cost

One more restart. An edge reads an unreadable log every 256 s until `damaged/` is deleted.

## Review

By the code, a replacement log that had only hard states counted as complete after a second crash, so the retired log was abandoned. A complete log now needs an entry.
`RaftLogTest.SuffixWithOnlyHardStatesIsIncomplete` fails without that condition. Bug 3680 is a variant.
