# Bug 3903: an extending io_uring write gives `ESTALE` after racing resizes have returned

Status: fixed.

Found by an independent tester (a model), in a record of racing calls.

## Symptom

Mounts race truncations of one file. Later, one of them writes through io_uring at an offset that was once the size. The write fails and has no effect, although no other call is running.
It repeated in 1 of 150 replays.

## Cause

The daemon refuses a write with unknown flags at a size that another mount has replaced, until the lock of the inode has been free. It forgot those sizes only if the size had not changed meanwhile.
So they stayed indefinitely if the holder of that lock was a truncation.

## Fix

A truncation forgets them. It holds that lock, and the kernel never ignores its reply.

## Tests

`WatchingMounts.AnIoUringWriteAtAFormerSizeSucceedsAfterRacingTruncations` gave `ESTALE` for 3 of its 20 delays without the fix.

## Cost

None.
