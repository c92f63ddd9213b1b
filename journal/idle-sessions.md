# Silent readers

## Problem

A laptop that had read a file and then lost its network delayed each writer of that file for 25 s.

## Options

**A short read lease for every mount** (4 s) was rejected by reading the code, as in an earlier attempt whose code is lost.

- A shared lease on an open file must be released, not revoked, because the release starts the watch. Without it, `sendfile` and page
  faults use an old size (bug 52) after any cut of 5 s instead of only after an expiry.
- The shared status of a hot directory is a write permission. Its revocation would reject a pending epoch.
- Each lapse drops all kernel caches, and a failover of 2.6 s plus a renewal interval is close to one.

**An idle state** has none of these, because it excludes open files and uncommitted mutations. The mount promises to serve no call, so it
needs no short timer, and a failover changes nothing. Its costs are one round trip for the first call after 5 to 7.5 s without any, and kernel
timeouts of 12 s instead of 15.5 to 18 s.

Dropping the kernel's caches at the start of the idle state would allow longer timeouts, but would reload the pages of the compiler after each pause.
Dropping all leases after a revocation would be simpler than storing the recalls, but one edited header would then empty the cache.

Exclusive leases of an idle session could be revoked by the same argument, but it can still destroy an orphan when the kernel forgets it.

**A suspend** ends the session. NetworkManager stops the link before `systemd-sleep` runs its hooks, so a dispatcher script runs earlier. In 0.4.0 it
ended the session too, and calls then waited where the kernel cannot freeze them (bug 3070). It now saves, retains the open files (bug 3013), and ends only an idle session (bug 3280).

## Results

`IdleSession.*` measures under 6 s for a reader that is cut off 10 s after its last call. A reader that is cut off within 5 s of its last call, or
with an open file, still delays a writer for 25 s.
