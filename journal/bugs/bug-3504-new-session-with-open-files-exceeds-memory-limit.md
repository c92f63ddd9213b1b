# Bug 3504: a new session of a mount with many open files exceeds `memory_limit`

Status: open.

Found by an independent tester (a model), in the fix of [bug 3087](bug-3087-open-files-exceed-memory-limit.md). The build before that fix has it too.

## Symptom

With 8,000 files open through `O_RDWR`, a long cut or a suspend takes the daemon to 93 MiB at a limit of 64 MiB, for some seconds. 1,500 files with an extended attribute of 60 KB give about 150 MiB.

## Cause

By the code, `OpenFileLeaser` keeps 1,024 requests in flight whatever the budget, and does not bound its updates. That explains only a part.

## Attempts

Each was built alone and undone. The script allows 80 MiB, and its control peaks at 57 MiB.

| Change | Peak with `--suspend` | With `--attributes` |
|---|---|---|
| None | 91 MiB | About 150 MiB |
| 256 updates at a time | 87 to 88 MiB | 155 MiB |
| 64 requests in flight | 84 MiB | 153 MiB |

Fewer requests would also outlast the 2 s for which calls wait for these updates, at a round trip of 30 ms.

## Tests

`tests/reproducers/scale/new_session_with_open_files_exceeds_memory_limit.py --suspend`
