# Bug 3048: one of two concurrent imports succeeds although hard links are split

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

One of two concurrent imports exits with 0 although hard links are split.

## Cause

Each import replaces files name by name. With two of them, the names of one source file ended on different copies, and the one that lost no race exited with 0.

## Fix

An import holds a shared lock on each ancestor of its destination, and an exclusive one on that directory. So imports into unrelated directories still run together.
It checks at its end that no expiry has taken the locks. A final comparison of the tree was rejected: the other import can split the links just after it.

## Cost

A round trip for each ancestor. After `SIGKILL`, an overlapping import waits for the expiry, as it did for the leases. An import of 0.4.0 takes no lock.

## Tests

`tests/reproducers/leads/concurrent_import_succeeds_with_split_links.py` failed 11 of 50 rounds for its tester; `test_an_import_waits_for_one_with_an_overlapping_destination`.
