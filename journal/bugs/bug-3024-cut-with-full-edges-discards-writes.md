# Bug 3024: cut with full edges discards writes

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A long cut discards accepted writes once the backlogs fill the edges, and every build fails with `EIO`.

## Tests

`tests/reproducers/faults/cut_with_full_edges_discards_writes.py`
