# Bug 590: the holder of a lost lock writes after its main thread has exited

Status: fixed.

Found by an independent tester (a model).

## Symptom

It got no `EIO`, and overwrote the file of the next holder.

## Cause

Only the descriptors of the main thread were listed, and it had none left.

## Fix

Those of a live thread are listed. One that cannot be duplicated counts while it is still listed.

## Tests

`tests/reproducers/sharing/lost_lock_holder_writes_after_main_thread_exit.py` showed the bug for the tester, and
passed in one run with the fix.

## Cost

`pidfd_getfd` fails for such a process, so its other descriptors of the file count too, as in bug 368.
