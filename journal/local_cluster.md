# The local cluster and the cluster file

**Problem.** Tests, benchmarks and the quick start all need a real cluster on one machine. Many run at
once, their nodes are killed and paused, and they must restart on their saved addresses.

| Question | Rejected | Chosen |
|---|---|---|
| Addresses | Port 0 on 127.0.0.1: while a node is down, an outgoing connection or another cluster can take its ephemeral port. | A random host in 127.0.0.0/8 per cluster, and ports below 32768. |
| Is a PID still our node? | The PID file alone can name a foreign process. `/proc/PID/cmdline` is already empty while a killed process holds its port. An inherited `flock` outlives the node in its children. | Start time, boot id and the inode of `run/`, compared after `pidfd_open`. Signals go through the pidfd. A pending `SIGKILL` counts as stopped, so `kill -9` followed at once by `up` restarts the node. |
| Readiness | Connecting to the port succeeds before the storage is open. Accessing a mount can block forever. | `sd_notify`, which systemd needs anyway, and one `stat` in a child process. |
| Root directory of a non-root user | `chown` through the mount is refused by the kernel. A client inside `up` would have to repeat it after every total loss. | `root_uid` and `root_gid` in the cluster map. |
| Server capacity | The current free space shrinks as the server fills, so each restart would lower the capacity. | The free space at the first start, recorded in the data directory. Local servers share one disk and get an equal part each; otherwise five of them would promise the same bytes. The reserve of 25–50% is an estimate, not a measurement. |
| Damaged identity file | Refusing to start leaves a node with a corrupt disk down for good. | It is rewritten with a warning. An intact file of another node is refused. |

**A wrong guess.** `up` first returned as soon as the mounts answered. A mount needs only two shards,
and a new shard forms only once all its members have answered, so a kill right after `up` could stall
the others. `up` now waits until the leaders report each started server as healthy. With the defaults
it takes about 1 s.

## Compile and lint time

Measured as CPU time on a machine shared with other builds, one run each.

| Change | Before | After | Decision |
|---|---|---|---|
| Precompile the Protocol Buffers, Abseil and spdlog headers (g++, four source files) | 2.6–3.9 s per file | 0.8–1.8 s, plus 6.4 s per target | Not used: it saves about a quarter of one build, hides missing includes and needs a separate configuration for clang-tidy. |
| Drop `performance-unnecessary-value-param` | 18.5 s of 37.5 s on one test file | | Dropped. No other check exceeded 8% of a file's time. |
