# A stock system under QEMU

0.3.0 was tested only on Linux 7.3 without systemd. `scripts/test_stock_system.sh` boots Debian 12 with its Linux 6.12. The guest has no network, so its root
file system gets the package's dependencies from `mmdebstrap`, and is cached by their list.

| Accelerator | Result |
|---|---|
| Nested KVM | `/dev/kvm` opened, but the guest stopped with an emulation failure. So the script does not detect KVM; a variable selects it. |
| TCG with a thread per CPU, QEMU 7.2 | The kernel crashed at an `int3` while systemd started, presumably in a patched static key. |
| TCG with one thread and two CPUs | Works. It needs a whole host core: on an overloaded host, sessions expired and mounts timed out. |

## Findings

- With `x-systemd.automount`, a machine that boots without a server fails an access after 63 s, and mounts at the next one. The manual's fstab line has it now,
  and the test reads that line.
- A directory that a service created at shutdown was missing in the first run. That service ran `mkdir` from a `SIGTERM` trap, and systemd probably signaled the
  new process too; its log was not kept. With `ExecStop`, the directory is there.
- `test_sync_saves[relay]` failed with the periodic write-back on. Before Linux 6.18 that write-back saves too, and under emulation it probably
  preceded the test's check for unsaved work. The guest now disables it.

## Results

The nine tests of both boots pass with one emulation thread. The script's cluster tests then fail, because a local cluster does not start within its
timeouts there. With six threads, both `sync` tests and the first 15 coherence tests passed, before the kernel crashed at an `int3` again. So the whole
script has not passed yet. It needs working KVM or another QEMU.

## Not done

A mount does not yet test its assumptions about the kernel at its start. Debian 13 was not booted.
