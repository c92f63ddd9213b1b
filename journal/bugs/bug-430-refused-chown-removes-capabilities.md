# Bug 430: a refused `chown(-1, -1)` removes file capabilities

Status: fixed.

An independent tester (a model) noticed it. 0.2.0 has it too.

A `chown` of another user's set-id file failed with `EPERM`, but removed `security.capability`. With
`FUSE_HANDLE_KILLPRIV` the kernel leaves the check of the mode change to the SETATTR, and sends its REMOVEXATTR before
that. The daemon now makes the same check for that request.

`test_a_refused_chown_keeps_the_file_capabilities` in `tests/cluster/test_callers.py` failed before and passes now.
There is no cost.
