# Bug 3328: beside a writer, the repair of one table block takes quadratic time

Status: fixed. No release has it.

Found by an independent tester (a model), in the fix of bug 3001.

## Symptom

With an interval of 1 GiB and 100 small saves per second, the repair slowed from 60 to 11 steps per second, and the store had 650 tables after 30 s.

## Cause

Each step of 1 MiB flushed a table, and compactions are stopped until the last step. Each step read all earlier tables.

## Fix

While a file is damaged, a step flushes only if the store may hold wrong values in its interval. Otherwise a crash loses nothing, because the next start
inspects the file again. One flush precedes the durable masks.

## Tests

`StoreDamage.StepsOfARepairAddNoTablesBesideAWriter`, and the crashes of `RandomDamage`. The tester's script needs 3 GiB and has a time limit, so it is not among the reproducers. It took 21 s, and left 3 tables.

## Cost

After a crash, the repair repeats the steps that it had not flushed. It was not measured.
