# Bug 380: a periodic signal starves the wait for a contended lock

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

A process with a timer of 100 ms never got a lock that was released several times per second.

## Cause

Each restart of its call made a new claim, at the end of the queue.

## Fix

An interrupted wait keeps its claim, its start time and its search for a deadlock for 250 ms. An equal call of
the same owner continues it.

## Tests

`tests/reproducers/programs/periodic_signal_starves_contended_lock.py` showed the bug for the tester, and
passed with the fix (one run).

## Cost

A grant to a claim that nobody continues delays the next waiter by a recall.
