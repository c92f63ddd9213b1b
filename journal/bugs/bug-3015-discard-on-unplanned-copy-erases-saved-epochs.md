# Bug 3015: discard on unplanned copy erases saved epochs

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`admin discard` on a one-server copy without a plan erases production's saved epochs.

## Tests

`tests/reproducers/leads/discard_on_unplanned_copy_erases_saved_epochs.py`
