# Bug 589: a write after `lseek` fails with `ESTALE`

Status: fixed.

Found by an independent tester (a model).

## Cause

The fix of [bug 65](bug-065-offset-after-append.md) recorded a wrong offset even for an append that does not
move its descriptor.

## Fix

Such an append is ignored. After any other concurrent append, the error remains a cost of that fix, because
`lseek` sends no request.

## Tests

`tests/reproducers/programs/update_of_appended_record_gives_estale.py`.

## Cost

One read of `/proc` per concurrent append.
