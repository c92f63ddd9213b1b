# Eviction

## Problem

A cut office blocks the subtrees that it was changing for as long as the cut lasts, because saved
epochs may be on its edges. An administrator must be able to give them up without destroying them.

## Choice

- Only a session whose recovery has found its edges unreachable can be evicted. An active session
  may hold a valid lease, and a recovery that is running needs no help.
- The session's record stays until the administrator discards the epochs. It is the only thing that
  names them, and `admin sessions` lists it.
- Export reads through the coordinator, so edges keep answering servers only.
- Export writes files and never replays. The leases are gone, so the versions and permissions that
  the epochs relied on may have changed.
- A file that the epochs changed in part is completed from the committed file only if that still has
  the expected version. Patching a newer version would give content that nobody wrote.
- No server has validated the epochs. Export therefore checks every name, and lists symlinks and
  special files without creating them.

## Discards

The first version retried a discard for an hour for each session, and then left the log on the edge.
Retrying for ever in that way would cost one connection attempt per second for each session that
ends while an edge is away. Discards are now records, sent in groups over one connection per edge.

An edge that is restored from a backup older than a confirmed discard keeps those epochs.
