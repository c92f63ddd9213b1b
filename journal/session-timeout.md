# Isolations shorter than the lease

## Problem

Only a mount that is unreachable for longer than its lease may lose work. Yet an isolation of 19 s discarded
epochs under a lease of 20 s. The coordinator counted from the last renewal, up to 2.5 s before the
isolation. Afterwards the client also had to wait for a stalled connection attempt, and was then redirected.

## Options

| Option | Result |
|---|---|
| Expire after the lease, one renewal interval and a fixed 4 s | It lost nothing. But a dead mount with a lease of 1 s blocked others for 5 s, and the fault tests that wait for 1.5 leases no longer expired any session. |
| Shorten the connect timeout | Not built. A slow link would never finish its handshake. |
| **Expire after 1.25 leases, and probe** | Isolations of 19.8 s lose nothing, with and without edges. |

Once the client's own lease has run out, it sends a renewal to the last known leader over a new connection,
32 times per lease period, until the session must have expired. That is at most about 20 connections, and
none in normal operation. The first answer makes it reconnect. Leases below 4 s get up to an eighth more,
because the handshake takes round trips.

The price is that a dead mount blocks others for up to 25 s instead of 20 s. If the leader also changes
during the isolation, or the handshake takes longer than about a tenth of the lease, an isolation just below
the lease can still end the session.

## A recall during the isolation

One of 1,500 simulated runs still lost a mutation. A recall had begun with the isolation, and reached its
limit of progress just after the reconnection, so the session was no longer renewed. A gap between renewals
now does not count against a recall, up to one lease period.

## A cut during recovery

A shard used to ignore all revocations once a recovery had validated a part there, so that the part still
applied. If the office was cut off after the first recovered batch, its shared leases therefore blocked
writers until it returned. The coordinator now revokes again whenever no batch is being validated and the
shard has applied all its parts, and says so in the request.
