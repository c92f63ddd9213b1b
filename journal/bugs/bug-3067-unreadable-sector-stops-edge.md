# Bug 3067: unreadable sector stops edge

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

An edge with one unreadable sector exits at every start, which blocks a dead mount's recovery.

## Tests

`tests/reproducers/faults/unreadable_sector_stops_edge.py`
