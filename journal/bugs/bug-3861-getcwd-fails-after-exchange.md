# Bug 3861: `getcwd` keeps giving `ENOENT` after another mount's exchange

Status: fixed.

Found by an independent tester (a model). Release 0.4.0 has it too.

## Symptom

A process works in `b`, and its `rename` of `a/a` to `b` fails with `ENOTEMPTY`. Meanwhile another mount exchanges `a` and `b`. After both calls had returned, `getcwd` gave `ENOENT` for good in 11 to 20 of 60 rounds.

## Cause

The lookup of `b` by that `rename` unhashed the working directory. The update then walked `a`, whose expiry was waiting for the lock that the `rename` held. It found the other directory, as in [bug 3860](bug-3860-update-walks-outdated-name.md).

## Fix

That of bug 3860, with its cost.

## Tests

`tests/reproducers/history/getcwd_fails_after_exchange.py`
