# Bug 593: an `open` through a symlink fails with `EINTR` during another mount's rename

Status: fixed.

An independent tester (a model) found it. The first fix of bug 500 refused each call that it could not restart. The fix and the
cost are those of [bug 586](bug-586-stat-during-exchange-gives-eintr.md).

`tests/reproducers/programs/write_through_symlink_during_move_gives_eintr.py` passes.
