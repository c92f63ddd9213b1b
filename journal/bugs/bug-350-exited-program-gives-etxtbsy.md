# Bug 350: a program that has exited still causes `ETXTBSY`

Status: fixed.

## Found by

An independent tester (a model).

## Symptom

After `waitpid`, another mount could not open the file for writing.

## Cause

Read-ahead delayed the RELEASE, as in [bug 349](bug-349-description-lock-outlives-close.md), and no FLUSH
precedes it.

## Fix

Before a mount answers the recall of a lock, it cancels the read-ahead of each execution of the file.

## Tests

`tests/reproducers/programs/exited_program_gives_etxtbsy.py` showed the bug for the tester, and passed with
the fix (one run).

## Cost

A running program then repeats those reads page by page.
