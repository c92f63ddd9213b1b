# Bug 3505: the extended attributes of open files exceed `memory_limit`

Status: open.

Found by an independent tester (a model), in the fix of [bug 3087](bug-3087-open-files-exceed-memory-limit.md). The build before that fix has it too.

## Symptom

4,000 written files that stay open through `O_RDWR`, each with an extended attribute of 60 KB, keep the daemon at 295 MiB at a limit of 64 MiB.

## Cause

The limit counts open files, not their bytes. `MemoryGovernor` evicts no object with a page reservation, and its access record holds the attributes. The same script with `O_WRONLY` and no read, and so without reservations, peaks at 50 MiB.

## Options

None was built. A fix is possible, but only the last is safe, and it is large.

| Option | Defect |
|---|---|
| End the reservations of the largest objects | Each drop of mapped pages can lose data (bug 11). |
| Count those bytes in the limit of open files | A `setxattr` or another mount can add them after the opens, so those calls would have to fail too. |
| Refuse further reservations | Mappings get `SIGBUS`, and the existing reservations still grow. |
| Evict the attributes other than ACLs, and keep the object | The access record is cached, leased and changed as a whole, so each of its users would need a partly loaded state. |

## Tests

`tests/reproducers/scale/attributes_of_open_files_exceed_memory_limit.py`
