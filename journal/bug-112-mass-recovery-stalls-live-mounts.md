# Bug 112: the recovery of 100 dead mounts stalls healthy ones

Status: open.

An independent tester (a model) showed it. At 100 Mbit/s, a healthy mount's write and another office's read of it took
26 s.

Inferred: the uploads of all recoveries, or of all flushes, share the link with the recalled session, which gets no
precedence over them.

No fix has been attempted yet. `tests/reproducers/scale/mass_recovery_stalls_live_mounts.py` is an expected failure.
