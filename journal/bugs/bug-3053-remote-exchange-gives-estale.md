# Bug 3053: remote exchange gives estale

Status: fixed, except for [bug 3998](bug-3998-one-remote-exchange-rarely-gives-estale.md).

Found by an independent tester (a model), in 0.4.0.

## Symptom

An `open` that races with one remote exchange into a closed parent gives `ESTALE`.

## Fix

The restart for the directory that had moved out of reach found the other directory in its place, and could not move that dentry beside a
local rename. That cause is only reasoned. `prepare_restart_after_move` now moves the dentries on the call's path first. The script failed
2 of 2 runs without it, and passed 4 of 4 with it. It passed 12 further runs of 150 s, six at a time on a loaded machine.

## Cost

That restart waits until the daemon has walked its paths.

## Tests

`tests/reproducers/history/remote_exchange_gives_estale.py`
