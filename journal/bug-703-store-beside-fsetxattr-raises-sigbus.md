# Bug 703: a store to a growing file raises SIGBUS beside `fsetxattr`

Status: open.

Found by an independent tester (a model).

## Symptom

Another mount appends to a file. Local processes extend it, call `fsetxattr`, and store to its last page through mappings. Faults
of that page then raise `SIGBUS` for 11 to 18 s. No loss was seen.

## Cause

In two samples, `fsetxattr` held the inode's lock while its GETATTR waited. By the code, the daemon then cannot observe the return
of the previous write, and takes it for stalled. `follow_page_truncation` recognizes a thread that waits for that lock by a `wchan`
of `rwsem_down_write`, but Linux 7.3 shows the caller of that function.

## Attempts

None was run. Counting that GETATTR as the lock's holder, as for `lseek`, was rejected: a stacked file system can check the
permission without that lock, and the daemon would then forget a write that can still zero data.

## Tests

`tests/reproducers/programs/store_beside_attribute_changes_raises_sigbus.py` shows it. It is a race.
