# Bug 3003: write-backs beyond `max_background` escape every wait

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

On Linux 6.1 and 6.12, `umount` loses most mapped stores, and another mount's read destroys them. `syncfs` leaves them unsaved
(run on 6.12). No fault; it needs over 4,096 scattered dirty ranges, and so by calculation 11 GiB of memory.

## Cause

Before Linux 6.16 a page is clean once it is copied for its write-back. The daemon waited for such WRITEs with a retrieve notification, whose
reply follows only the requests that the kernel has sent. Those beyond `max_background` arrived after the save, the recall or the unmount.

During an unmount the kernel finds no inode for that notification, so the daemon did not wait at all.

## Fix

`BackgroundQueue` precedes the notification. It reads the number of the kernel's unfinished requests from fusectl, and subtracts the held
requests that are not in the background. If the rest may exceed the limit, it waits until that is no longer so, or until that many further
write-backs have arrived. The second condition ends the wait while other files keep the queue filled.

Page jobs, saves, space releases, the probes for a stalled call and the wait for a RELEASE that unlocks all use it. During an unmount the
daemon waits until the device has no request left.

## Rejected

A higher limit only moves the threshold. Counting the requests in the daemon shows that the queue is empty, but does not bound the wait.

## Tests

The three scripts `tests/reproducers/kernels/*_queued_write_back.py`, and `tests/kernel_model/background_queue_test.cpp`. A third of the
seeds of the kernel model have a limit of four requests.

## Cost

Each page job of a reserved file has one more step on another thread. A mount needs fusectl, which every build of FUSE has.
[Bug 3462](bug-3462-umount-with-sync-ignore-loses-store.md) remains with `sync=ignore`.
