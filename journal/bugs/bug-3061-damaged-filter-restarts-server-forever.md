# Bug 3061: damaged filter restarts server forever

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

One bit in a table's filter restarts the server ten times a second, without end.

## Cause

The diagnosis read the table without its filter, recorded nothing, and restarted into the same compaction.

## Fix

The inspection reads every block. A start rebuilds the metadata of the tables if a file was recorded as damaged. If the inspection after a failed
compaction finds nothing twice (bug 3329), the store stops its compactions and waits for a replacement. A leader whose followers all need one too restarts
after 10 s, if a trial shows that the start can rebuild its tables.

## Tests

`tests/reproducers/core/damaged_filter_restarts_server_forever.py`,
`StoreDamage.DamagedFilterIsRebuiltAtTheNextStart`, `RandomDamage`

## Cost

The inspection reads every block of the table. It was not measured.
