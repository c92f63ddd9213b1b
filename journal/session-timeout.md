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

The price is that a dead mount blocks others for up to 25 s instead of 20 s. If the handshake
takes longer than about a tenth of the lease, an isolation just below
the lease can still end the session.

## A recall during the isolation

One of 1,500 simulated runs still lost a mutation. A recall had begun with the isolation, and reached its
limit of progress just after the reconnection, so the session was no longer renewed.

| Option | Result |
|---|---|
| Add the gaps between renewals to the recall's limit, up to one lease period | 1 of 14,000 seeds still expired a session: two isolations of 2.9 and 2.7 s, with a lease of 3 s. |
| **Count at most two renewal intervals of each gap** | Chosen. A client that renews seldom and ignores a recall expires after five gaps. |

The 1.7 s between those isolations should have sufficed for the release. The trace showed four reconnections
in that time: with a probe every 94 ms, a later probe overtook the connection that an earlier answer had opened,
and reset it. Each reset lost the repeated recall. An attempt that a probe has started now gets twice the
duration of a later probe. Without that rule, 37 of 100 directed runs reconnected more than once.

## A leader change at the start of the isolation

In 4 of about 160,000 seeds a session ended although its isolation was shorter than its lease. All four moved
replicas. In the two traces that were read, the leader changed as the isolation began, and the client needed two or three
further handshakes to find its successor. It also ignored the cluster map in a probe's answer, so the hint named a
server that it did not know. It now adopts that map, and a new leader adds 2 s to each session's first timeout.
One of about 80,000 further seeds still failed: the former leader answered each probe without a hint, and each answer
reset the connection to the new one. Probes now go to the latest hinted leader, and stop after an answer without a hint.

## A cut during recovery

A shard used to ignore all revocations once a recovery had validated a part there, so that the part still
applied. If the office was cut off after the first recovered batch, its shared leases therefore blocked
writers until it returned. The coordinator now revokes again whenever no batch is being validated and the
shard has applied all its parts, and says so in the request.
