# Failover

## Problem

Commits and lease requests must resume within 2 s of a server's death. The election alone took 1.0 to
1.4 s, and nobody left a silent server before the idle timeout of 3 s.

## Changes and what each gains

One 8-core AMD EPYC virtual machine with all processes: five servers, and `epochfs bench fleet` with 15
unthrottled clients at 30, 45 and 60 ms, which commit 180,000 to 250,000 mutations/s. The root
shard's leader gets the signal. The figures are the longest commit and the longest lease request of
the live traffic, in ms, for three runs. Every run was verified. The variants alternated, except for
the last row, which ran afterwards.

| Signal | Variant | Commit | Lease request |
|---|---|---|---|
| None | | 169, 307, 183 | 326, 733, 397 |
| None | One Raft connection, no overdue keepalives | 191, 173, 180 | 778, 374, 438 |
| `SIGKILL` | Election timeout only | 1,619, 1,588, 1,588 | 1,438, 1,685, 1,438 |
| `SIGKILL` | Campaign when the leader's connection closes | 272, 283, 352 | 438, 763, 430 |
| `SIGTERM` | The same, without a handover | 332, 382, 319 | 413, 534, 567 |
| `SIGTERM` | Handover | 352, 326, 313 | 748, 567, 524 |
| `SIGSTOP` | Idle timeout only | 3,647, 3,948, 4,273 | 4,027, 3,794, 4,189 |
| `SIGSTOP` | Ask another replica | 1,277, 1,467, 1,277 | 1,328, 1,526, 1,355 |

- **Closed connections.** Followers campaign in the order of the members, 200 ms apart, which avoids
  split votes. A pre-vote still needs a majority that has lost the leader.
- **Handover.** The expectation that it would beat a kill clearly was wrong. Both leave the client's
  new connection, four round trips. It stays because it does not depend on the first candidate having
  the longest log.
- **A second connection** for votes, replies and keepalives, and keepalives from a leader whose
  timers are overdue. Neither variant had a spurious election at this load, so the gain is shown only
  by the scripted tests, in which entries or timers stall for seconds. The network threads now send
  the overdue keepalives: see [slow tasks](slow-tasks.md).
- **Asking another replica.** A shorter idle timeout was rejected without being built: a saturated
  link would make clients drop a healthy leader and send their backlog again.

## A damaged store

A read that finds a corrupt block cannot return an error: the store's interface has none, and the
caller has changed its memory ahead of the commit. Stopping only that replica would mean unwinding
through code that is not written for it. The server flags the directory and executes itself again,
which is a crash as far as the protocols are concerned. Its other shards pay one failover.

## One search for clients and shards

`ShardLink` and `ShardChannel` each chose the next member, counted failures and picked a witness.
`LeaderSearch` now does that for both. They differed in one rule: a client drew a random member, and a
shard took the members in turn. Taking turns reaches every member in a bounded number of attempts, so
both do that, starting after the leader that failed. The simulated failover tests pass with their
limits unchanged.

That order was a regression, which only `bench/lease_failover.py` showed. Followers campaign in the order of
the members, so unless the first member had failed, all 600 sessions made a handshake with the same wrong
server, and then one with a witness. A search now tries the first member first. With all processes on 4 vCPUs:

| Longest lease request, s | After the failed leader | First member first |
|---|---|---|
| 20 million ranges | 3.01, 8.98, 8.92 | 3.09, 3.55, 3.09 |
| 6,000 ranges, on a faster machine with 8 network threads | 2.64, 6.40, 7.29 | 1.92, 1.64, 2.12 |

The rest is TLS: libcrypto takes 58% of all CPU time, about 8 ms per handshake for both ends.

Their connections stay separate. A shard needs ordered delivery behind a hello, and a client sends its
requests at once, on four connections.
