# Bug 3052: exchange across expiry gives estale

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

After an exchange that outlasts the session, `lstat` gives `ESTALE` without a race.

## Partial fix

The answer to a temporary name now marks the directory's parent as unknown, so later lookups get a fence or a placeholder. The script then passed in its one run, with 30 sessions. The update of a directory
still does not wait for a local rename of it, so its path can be wrong for a moment.

## Tests

`tests/reproducers/history/exchange_across_expiry_gives_estale.py`
