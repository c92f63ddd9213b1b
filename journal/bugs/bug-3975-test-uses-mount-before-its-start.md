# Bug 3975: a test uses a mount before its daemon has started

Status: fixed. The test was wrong.

Found by a developer (a model), in 2 of 2 runs of the stage `cluster` at a load average of about 300.

## Symptom

In `test_daemon_leaves_a_mount_that_covers_its_own`, the daemon exited with `"..." is not in an epochfs mount`.

## Cause

`add_mount` returned as soon as the mount table listed the mount. The daemon looks its mount up after that, and the test had already covered it with a tmpfs.
The fixtures `workstation` and `contained_mount` had the same wait, so their tests could send a command before the control socket existed.

## Fix

All three wait for the record of the mount point in the state directory, which the daemon writes last. No assertion changed.

## Tests

With a preloaded library that sleeps for 0.5 s after `mount(2)`, the test failed before the change and passes with it.

## Cost

None. Only tests changed.
