# Bug 3048: concurrent import succeeds with split links

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

One of two concurrent imports exits with 0 although hard links are split.

## Tests

`tests/reproducers/leads/concurrent_import_succeeds_with_split_links.py`
