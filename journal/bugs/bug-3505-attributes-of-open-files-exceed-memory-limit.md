# Bug 3505: the extended attributes of open files exceed `memory_limit`

Status: open.

Found by an independent tester (a model), in the fix of [bug 3087](bug-3087-open-files-exceed-memory-limit.md). The build before that fix has it too.

## Symptom

4,000 written files that stay open through `O_RDWR`, each with an extended attribute of 60 KB, keep the daemon at 295 MiB at a limit of 64 MiB.

## Cause

The limit counts open files, not their bytes. By the code, `MemoryGovernor` evicts no object with a page reservation, and its access record holds the attributes. No fix was tried yet.

## Tests

`tests/reproducers/scale/attributes_of_open_files_exceed_memory_limit.py`
