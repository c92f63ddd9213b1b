# Bug 3365: an extension that waits for space gives `EIO` after the lease

Status: fixed, except for a race, which is the limit of [bug 1090](bug-1090-waiting-truncation-keeps-stale-mapping.md).

Found by a developer (a model), in seed 462 of `simulate_mounts` with a draft of the fix of bug 3056.

## Symptom

The file system is full, and a mapped file has a dirty page. A truncation that extends it gives `EIO` if the servers are unreachable for a lease period, even if the session survives.

## Cause

The longer last page needs space. `may_truncation_wait` ignored that wait, so the daemon did not drop the pages before the SETATTR. It then had to fail the call to invalidate them.

## Fix

`may_truncation_wait` is also true if the file has reserved pages and a partial last block, and the unused grant does not cover a block.

## Tests

`FullFileSystem.AnExtensionThatWaitsForSpaceSucceedsAfterAnOutageOfAllServers`

## Cost

While the grant is that small, each truncation of such a file costs one more request and its cached pages.

## What remains

The grant can still be used up or recalled between the truncation's GETXATTR and its SETATTR. Bug 1090 has the expected failure and a failed attempt.
