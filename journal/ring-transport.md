# FUSE over io_uring

A prototype with one pinned `SCHED_IDLE` worker per CPU shortened a saturated open and close from 169 to 20 µs. The transport is off until all tests pass with it and a build
is measured on it.

An earlier attempt, whose code is lost, left unkillable daemons inside umount(2). The kernel had queued DESTROY as task work on an `IORING_SETUP_DEFER_TASKRUN` ring whose thread
had exited. Neither `SIGKILL` nor an abort of the connection helped, and every sync(2) hung until a reboot. So a ring must not use that flag, and a new kind of teardown is
first tested in a virtual machine.
