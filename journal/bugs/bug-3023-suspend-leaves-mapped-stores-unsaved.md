# Bug 3023: suspend leaves mapped stores unsaved

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`suspend` leaves mapped stores unsaved. With an idle SQLite WAL connection, the laptop wakes with `EIO` on its whole mount until
root runs `recover`.

## Tests

`tests/reproducers/mount/suspend_leaves_mapped_stores_unsaved.py`
