# Bug 3007: unidentified append beside store overwrites records

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

An asynchronous or 32-bit append beside a mapped store overwrites fsynced records, with no fault. Extends bugs 66 and 317.

## Tests

`tests/reproducers/leads/unidentified_append_beside_store_overwrites_records.py`
