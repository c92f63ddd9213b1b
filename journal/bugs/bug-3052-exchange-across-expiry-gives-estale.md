# Bug 3052: exchange across expiry gives estale

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

After an exchange that outlasts the session, `lstat` gives `ESTALE` without a race.

## Tests

`tests/reproducers/history/exchange_across_expiry_gives_estale.py`
