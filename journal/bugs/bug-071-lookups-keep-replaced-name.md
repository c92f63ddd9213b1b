# Bug 71: two concurrent lookups keep a replaced name

Status: fixed.

Found by a reviewer (a model) who read the code and the journal.

## Symptom

Only in the kernel model: the second of two lookups applied a change first, slept on a page, and set
its timeout after the expiry of the name.

## Cause

The second reply lost its timeout only if the first had waited for a lease.

## Fix

The revalidation of an open file gets no timeout. For other files, each reply that carries a new
size or time is recorded, and a lookup that may overtake it is treated like it.

## Tests

`EventOrder.NeitherOfTwoLookupsOfAChangedOpenFileGetsATimeout`. The race was not shown on a real
mount.

## Cost

Once the name of an open file has timed out, each use of it sends a LOOKUP until the file is closed.
The kernel may then evict its pages. This is on a build's path.
