# Bug 3001: repair loses cached table block

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

A repair silently drops records of a table block that RocksDB has cached. Once that replica leads, saved files give `ESTALE`, and
a mode from before a `chmod 600` returns and exposes a secret. Later writes spread it. Two damaged blocks on one disk suffice.

## Tests

`tests/reproducers/core/repair_loses_cached_table_block.py`, `tests/reproducers/core/repair_restores_mode_before_chmod.py`
