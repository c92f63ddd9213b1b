# Bug 669: a hard link in a cut office blocks restricted readers

Status: fixed.

Found by an independent tester (a model).

## Symptom

An office linked a shared file into its own new directory and was cut off. A restricted mount in another office could
not read the file by its original name until the cut ended.

## Cause

The path of the original name was undecided until another shard answered. `PathCheck` treated the ancestors of all
undecided links as required, so it recalled the cut office's directory, although one searchable path suffices.

## Fix

If a file with several links is undecided, the check first names the remote ancestors as optional, which recalls
nothing. Such a reply lists only searchable directories, and the usual test for outdated answers applies to it. If it
decides nothing, the check discards it and continues as before. It does so too after eight outdated rounds.

## Tests

`tests/reproducers/faults/hard_link_in_cut_office_blocks_restricted_reader.py` failed before the fix and passes with
it. `ContestedHardLink.*` covers the fallback, the denial and an outdated answer.

## Cost

One more round between shards if no link of the file is reachable without a recall. That check still recalls the
directories of all links, so it can wait for a cut office.
