# Bug 3080: address change stalls commits

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A change of the machine's address stalls its commits and their readers for 25 s.

## Tests

`tests/reproducers/mount/address_change_stalls_commits.py`
