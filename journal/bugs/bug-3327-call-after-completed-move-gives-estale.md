# Bug 3327: A plain `open` of a relative path gives `ESTALE` after a completed move, if the path contains the working directory's name

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## The tester's report

- **Script:** `call_after_completed_move_gives_estale.py`. 2/2 on 7.3; control (another name) 2/2 passes. x86-64, no fault, no race.
- **Trigger.** Another mount runs `mv project archive/; chmod 700 archive`. One second later a user whose working directory is `project` opens `project/file`. A fuzzer found it with `linkat`.
- **Promise.** "calls behave as on ext4", "the listed causes of `ESTALE`". 3053 and bug 72 need a race.
- **Cause** (read). The GETATTR of the working directory restarts the call for `archive`. The restart's LOOKUP then finds the moved directory itself unchecked, and `check_restarted_walk` (src/fuse/handlers/path_rechecks.cpp) takes its name in the path for proof that the walk has passed it. Through io_uring, which has no paths, `open`, `statx`, `mkdir`, `link` and `rename` failed like this with any name, after a move into a closed directory and two `chmod`s.
- **Fix idea.** Check both in the first restart, or skip ancestors whose recall ended before the call began.

## Fix

That of bug 3320.

## Tests

`tests/reproducers/programs/call_after_completed_move_gives_estale.py`

## Cost

That of bug 3320.
