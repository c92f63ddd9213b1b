# Bug 3808: the `rename` of a directory that another mount has replaced gives `ENOENT`

Status: fixed. No release had it.

Found by an independent tester (a model).

## Symptom

One mount renamed a directory over an empty one, while another mount moved that name to another parent. The name existed throughout, but the second call gave `ENOENT` in 13 to 31% of the rounds.

## Cause

The daemon refuses the permission check of a removed directory in `vfs_rename`, because `ENOENT` from the RENAME would unhash its source. That is right for a parent. But the function also checks the directory that it moves.

## Fix

The check is refused only for the removed directory that the thread's path walk has searched last.

## Tests

`tests/reproducers/history/rename_of_replaced_directory_gives_enoent.py`

## Cost

One id in memory for each thread that has searched a removed directory.
