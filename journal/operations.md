# Observing and deploying

## Metrics

Gauges are pulled at each scrape from state that exists anyway, and counters are per batch. The only
cost per call is one increment under the client's lock.

| HTTP endpoint | Result |
|---|---|
| prometheus-cpp's `Exposer` (civetweb) | Its destructor took 1.0 s in a test, because it waits for a poll timeout. A local cluster stops in 0.1 s. |
| Boost.Beast, with prometheus-cpp's serializer | Chosen. One thread without timers, from a library that is already a dependency. |

A default port derived from the node's port would still collide for mounts, which have none. So each
role has one default port, and falls back to a free one that it writes to `metrics-address`.

A shard whose replicas are all down exports nothing, so `max(leader) == 0` would stop firing in the
worst case. The quorum rule compares with the shards seen during the last day.

A real Prometheus with the shipped rules, scraping a local cluster, fired `EpochfsRecallStuck` for a
cut office, `EpochfsEpochsDiscarded` for a cut mount and `EpochfsQuorumLost` for two of three servers.
The tests take seconds instead: they feed one real scrape to `promtool` as if it lasted 20 minutes.

## Who holds a path

A lookup cannot answer this. It recalls the lease that the user asks about, and it blocks in the one
case that matters, a cut office. `status` therefore follows cached entries, and then committed ones on
the servers, without a lease. The servers follow names only for a credential that may act as root,
because they check no search permission there.

## `df`

A shard that missed the 2 s timeout of the status query counted as empty. Its last known usage could
be hours old, so `statfs` now asks again until every shard answers.

## The source in the mount table

`sync`, `syncfs` and `umount` reach the daemon only through a `fuseblk` mount, whose source is the path of a block device. `df` showed `/dev/loop31`, and
`df --local` listed it. gnulib takes any source with a colon for a remote one, and the kernel shows the path as it was given. So one thread with its own working
directory mounts through a relative symlink named `epochfs:HOST:PORT`. The list of servers in fstab could exceed `NAME_MAX`, so the name has only the first,
and the helper still records `_netdev` itself.

`updatedb` selects by type. `/etc/updatedb.conf` is another package's conffile, so a drop-in adds the two types to its service instead.

## What a real Debian 12 machine showed

The separate machines for the deployment page had a recent kernel and no systemd. Everything worked
there. An emulated machine with Debian's Linux 6.1 and systemd 252 found three defects:

| Defect | Cause | Fix |
|---|---|---|
| Every default mount failed in `mkfs.ext4` | The loop driver of 6.1 takes the cached size of the relay's image, which was 0 | `fstat` it first |
| The network stopped while `umount` flushed | Once mounted, systemd takes the options from the mount table. libmount joins `_netdev` to it by the source, and the kernel's source is not the one in fstab. The unit lost `After=network.target`. | The helper records `_netdev` under the kernel's source |
| Nothing made the network outlast the session | `umount` returned before the daemon had closed it | The helper waits up to 5 s for the daemon |

The fstab mount won that race in the one run before the fix, so a test of the file's content would
have passed. The order in the journal and `systemctl show -p After` showed it.

On that kernel, under emulation, 103 of the real-mount tests for POSIX calls, coherence, cached
attributes, locks, write-back and the mount command passed; 8 were not reached. The test of contended
names failed once without a recorded cause, probably at its 200 s timeout, and passed twice in 60 s.
