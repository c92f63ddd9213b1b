# Bug 3504: a new session of a mount with many open files exceeds `memory_limit`

Status: open.

Found by an independent tester (a model), in the fix of [bug 3087](bug-3087-open-files-exceed-memory-limit.md). The build before that fix has it too.

## Symptom

With 8,000 files open through `O_RDWR`, a long cut or a suspend takes the daemon to 93 MiB at a limit of 64 MiB, for some seconds. 1,500 files with an extended attribute of 60 KB give about 150 MiB.

## Cause

By the code, `OpenFileLeaser` keeps 1,024 requests in flight whatever the budget, and does not bound its updates. No fix was tried yet.

## Tests

`tests/reproducers/scale/new_session_with_open_files_exceeds_memory_limit.py --suspend`
