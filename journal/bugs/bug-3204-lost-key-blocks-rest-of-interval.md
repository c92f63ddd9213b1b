# Bug 3204: a key without an intact copy blocks the repair of all later keys of its interval

Status: fixed.

Found by reading the code (a model). Release 0.4.0 has it.

## Symptom

A block of file data is lost on two replicas, and the third has a damaged table block whose interval includes that key. The later keys of the interval stay
unreadable there, although both peers have them.

## Cause

Each attempt began at the first key of the interval, and a peer answers only up to its own damage.

## Fix

The peer also names the end of that damage, and the next attempt begins there.

## Tests

`RaftDamage.KeyWithoutAnIntactCopyDoesNotBlockTheRestOfItsInterval`

## Cost

None is known.
