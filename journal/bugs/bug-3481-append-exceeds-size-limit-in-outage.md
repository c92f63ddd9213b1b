# Bug 3481: an append exceeds the size limit during an outage

Status: fixed. No release had it.

Found by an independent tester (a model), in the first fix of [bug 3041](bug-3041-ancestor-outage-makes-sendfile-miss-append.md).

## Symptom

While the shard of an ancestor was down, an append to a file of 15 bytes on a restricted mount got `SIGXFSZ` or `EFBIG` with an `RLIMIT_FSIZE` of 1 TiB.

## Cause

That fix raised the kernel's size above 2^62 bytes. `generic_write_checks` compares the offset of an append with the limit before any request.

## Fix

The size of a file that the mount has open for writing is raised by only one page. A later `open` waits for the actual size.

## Tests

`tests/reproducers/leads/ancestor_outage_makes_append_exceed_size_limit.py`, and `AnAppendWhoseSizeIsUnreadableRaisesThatOfAWritableFileByOnePage` in the kernel model.

## Cost

[Bug 3482](bug-3482-sendfile-skips-unknown-append.md) remains. An append within a page of its limit can still fail early.
