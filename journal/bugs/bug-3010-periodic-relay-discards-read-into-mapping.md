# Bug 3010: periodic relay discards read into mapping

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

On 6.1 and 6.12, the sync relay drops all writable mapped pages every 5 s, which loses a direct read into a mapping. No fault. It
is bug 513 again.

## Tests

`tests/reproducers/kernels/periodic_relay_discards_read_into_mapping.py`
