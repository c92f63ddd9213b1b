# Bug 3023: suspend leaves mapped stores unsaved

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`suspend` leaves mapped stores unsaved. With an idle SQLite WAL connection, the laptop wakes with `EIO` on its whole mount until
root runs `recover`.

## Cause

`suspend` flushed the accepted mutations, but did not make the kernel write back its dirty pages.

## Fix

Each suspend begins with the write-back of all reserved pages and a flush, even if it then keeps the session. That write-back also
ends the reservations, so an idle mapping no longer prevents the end of the session. Until the resume, the mount sends later
mutations within 10 ms instead of folding them for 5 s.

## What remains

A change that a program makes after the link has stopped cannot be saved, and an expiry discards it with an error. Holding its call
instead would keep the machine awake (bug 3070).

## Tests

`tests/reproducers/mount/suspend_leaves_mapped_stores_unsaved.py`

`Suspend.SavesMappedStoresAndEndsTheSession`, `Suspend.FinishesBesideAWriterAndCommitsItsLaterWritesAtOnce`

## Cost

Writable mappings fault again after a suspend.
