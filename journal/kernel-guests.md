# The guests of the stage `kernels`

The stage first ran two guests with eight emulated CPUs each, and never passed.

| Cause | Change |
|---|---|
| With several emulation threads, a guest of QEMU 7.2 hung in its boot with a soft lockup, probably after the kernel had patched its code. | Each guest has one CPU, and the tests are divided among 22 guests. |
| A busy host slows a guest, whose timeouts then pass. | With `-icount`, the guest's clock counts instructions while it computes. |
| QEMU translated the program again for each process. | `norandmaps`. The second start of a cluster took 7 s instead of 19 s, in one run each on a busy host. |
| The scripts of bug 3003 needed 96 GiB. | The guest has 4 GiB, and the dirty limits of such a machine. |
| [Bug 3460](bugs/bug-3460-write-back-deadlocks-new-mount.md) deadlocked some mounts at their start. | It is fixed. |
| The periodic write of the relay saved a change that a test expected to be unsaved. | Only the guest of bug 3010 has a periodic write-back. |
| A store caused five WRITEs in one run, and waited for a paused daemon in another. By the source, a new mount may dirty no page. | The harness sets `min_ratio` in a guest. |

The stage has passed once as a whole, in 18 minutes on a host with a load of 150 to 400. An earlier run had one failure by
[bug 3471](bugs/bug-3471-mount-start-hangs-in-guest.md), and one by a race in the teardown of a test, whose name and output were not kept.
It takes about 3,600 s of CPU time on a busy host, so `test.sh` runs it only by name.

The stage `kernels_smoke` has five tests of bugs 3003, 3008, 3009 and 3056. Its script of bug 3003 stores to 5,000 pages instead of 19,000, and still fails with 0.4.0.
So do its three scripts of bugs 3008 and 3009. The stage passed 10 of 10 runs, in 132 to 245 s each on a busy host. It passed 16 of 16 further runs, and is in the default run, beside the stage `sync`.

## What one CPU detects

| Test | With 0.4.0 |
|---|---|
| `test_concurrent_syncs_return` (bug 3056, Linux 6.1) | Hangs |
| `single_sync_deadlocks_relay.py` (the same) | Passes, so it needs `GUEST_CPU_COUNT` above 1 |
| The scripts of bugs 3008, 3010 and 3018 (Linux 6.12) | Show their bugs |
| Those of bug 3003 for `umount` and `syncfs` | Show it only since their stores run with `SCHED_FIFO`. That of the recall was not repeated. |

## Other tests on these kernels

Each ran once, on a busy host. The unfinished ones reached the host's timeout of 13 minutes, so a hang is not excluded.

| Result | Tests |
|---|---|
| Passed on 6.1 | `test_locks.py` without its test of 80,000 rounds, and the scripts `known_large_append_split`, `read_into_mapping_lost_in_chroot`, `locked_write_after_expiry_overwrites_record`, `open_after_completed_chmod_gives_estale` and `polled_io_uring_append_overwrites` |
| Passed on 6.12 | `read_into_mapping_lost_in_32_bit_program` |
| Unfinished, without a failure | `test_appends.py` (11 passed), `test_daemon_process.py` (10 passed) and `io_uring_write_zeroes_saved_append` on 6.1; `lease_sweep_discards_direct_read` on 6.12 |
