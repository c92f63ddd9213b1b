# Bug 3026: cut discards overdraft store to private mapping

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

On a full file system, a long cut discards a store to a mapping that no other mount uses.

## Tests

`tests/reproducers/leads/cut_discards_overdraft_store_to_private_mapping.py`
