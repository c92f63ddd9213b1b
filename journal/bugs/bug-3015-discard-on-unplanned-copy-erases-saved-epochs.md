# Bug 3015: `admin discard` on a copy of the only server erases production's saved epochs

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`admin discard` on a one-server copy without a plan erases production's saved epochs.

## Cause

`check_bootstrap_addresses` exempted a cluster of one server, "because it has no peer that a copy could reach". It has edges.

## Fix

The exemption is deleted. The copy refuses to start, and names `epochfs restore`.

## Cost

The only server of a cluster needs `previous_servers` to move. A copy at the same address remains the limit of bug 39.

## Tests

`tests/reproducers/leads/discard_on_unplanned_copy_erases_saved_epochs.py`
