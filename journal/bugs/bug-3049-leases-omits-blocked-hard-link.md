# Bug 3049: leases omits blocked hard link

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

`admin leases` lists one name of a hard-linked file, although a cut blocks all.

## Tests

`tests/reproducers/operator/leases_omits_blocked_hard_link.py`
