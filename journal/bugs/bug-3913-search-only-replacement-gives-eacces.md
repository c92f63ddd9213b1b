# Bug 3913: on a restricted mount, a file that is replaced in a search-only directory gives a false `EACCES`

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

Another mount replaced a file with mode 0644 in a directory with mode 0711, about 50 times a second. Up to 3% of `stat`, `getxattr` and `open` calls failed. With mode 0755, none did.

## Cause

It was read, not traced. The servers deny the replaced file, because it has no link or no leased name. `wait_for_retry` makes a second exact denial final if another call has just leased the name again.

## Attempts

With the attempt at [bug 3912](bug-3912-search-only-replacement-starves.md), 7 and 10 of about 650 calls still failed.

## Tests

`tests/reproducers/permissions/replaced_file_gives_eacces_in_search_only_directory.py` is an expected failure, and a race.
