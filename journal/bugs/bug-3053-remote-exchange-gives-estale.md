# Bug 3053: remote exchange gives estale

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

An `open` that races with one remote exchange into a closed parent gives `ESTALE`.

## Tests

`tests/reproducers/history/remote_exchange_gives_estale.py`
