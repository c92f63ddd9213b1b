# Handshakes under overload

## Problem

1,000 clients connected at once to a leader with a fifth of a CPU. It started all handshakes together, so almost none ended within
the client's timeout of 3 s, and the clients retried within 0.3 s. Release 0.3.0 had 1 session after 100 s.

## Attempts

One run each, with an `-O1` build, on a machine that other work kept at a load average above 75.

| Change | Clients without a session after 120 s | Relayed connections |
|---|---|---|
| Admission queue, resumption and backoff | 687; 325 in a second run | 19,823; 11,853 |
| The listener also empties the kernel's queue | 0; the whole run took 68 s | 5,685 |

The first attempt failed because the listener accepted one socket for each pass through the threads' task queue. Up to 900
connections waited in the kernel, in order of arrival, and the admission queue stayed almost empty. The gains of the first three
changes were not measured separately.

## Decisions

- **The newest handshake goes first.** In order of arrival, each would be served just after its peer has given up.
- **The limit of 8 counts computations, not open handshakes.** A slot that is held for a round trip would cap the rate, and
  silent peers could hold all slots.
- **An abandoned handshake is detected by the end of its stream**, before any signature. A limit on its age would also
  close bulk connections, whose timeout is 20 s.
- **Tickets name a session in the server's memory.** A stateless ticket contains the certificate, which would be parsed again. The
  resumed session supplies the same credential, so the checks for revocation are unchanged.
- **One `Backoff` class** replaces the delays of `LeaderSearch` (for `ShardLink` and `ShardChannel`), `EdgeLink`, `EdgeStream` and
  `CacheLink`. The search for a leader grows by an eighth, because doubling would add up to the length of an election. Each class still
  owns its connections, because each repeats other state on a new one.

## What remains

Followers still relay for clients whose leader is merely overloaded, which adds connections. Every new session still asks the leader
of shard 0.
