# The scenario shared-tree

The load generators use the client library, so they hid the stalls that 603 kernel mounts showed. `epochfs bench shared-tree` runs real mounts.

**Checking answers between machines.** Shared memory gives a reader its minimum version only on the editor's machine, and clocks differ. So the edits visit eight headers in a
fixed order. By P2, one observed version then proves a minimum for every other header. A last pass checks exact versions, and another mount's output.

**Classifying calls.** A call's kind follows from its role, not from its time, so an operator can inject the faults of a remote cluster.

**The first run** had 12 mounts on one loaded machine, an `-O1` build, 5 servers, sites at 30, 45 and 60 ms, and faults of 40 s.

| Calls | Count | Maximum |
|---|---|---|
| Unrelated | 7,344 | 0.39 s |
| Related | 27 | 39 s |
| On the editor's mount | 1,224 | 0.17 s |

It was not verified: the paused mount got `EIO` after its expiry. P4 allows that for unsaved mutations. The scenario now runs `recover` on that mount, and still fails unless
that reports a discard. Only the cluster test, with 4 mounts and faults of 2 s, has run since.

The first edit during the faults blocks until they end, so one run exercises only one kind of waiting edit.
