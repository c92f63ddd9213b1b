# Bug 3912: on a restricted mount, a read starves beside replacements in a search-only directory

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

Another mount replaced a file in a directory with mode 0711, 6 to 20 times a second, at a round trip of 40 ms. One `open` and `read` took 9 to 45 s. With mode 0755 it took 0.5 s.

## Cause

It was read, not traced. The grant of one entry lacks its child, so a lookup needs a second round trip. The writer recalls the entry meanwhile, and the next attempt finds another child.

## Attempts

A prefetch that continues from the required entries of such a directory changed nothing in 2 of 2 runs. By the code, a client requests no prefetch for a directory that keeps being recalled.
A grant that must include the child, and recalls it from the writer, was not built.

## Tests

`tests/reproducers/permissions/replaced_file_starves_in_search_only_directory.py` is an expected failure, and a race.
