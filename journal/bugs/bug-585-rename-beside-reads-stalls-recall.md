# Bug 585: a rename beside reads stalls a recall

Status: fixed.

An independent tester (a model) found that each round of a write and a rename stalled for 10 s, while both mounts read the file.
The cause, the fix and the cost are those of [bug 567](bug-567-link-beside-page-fault-stalls-recall.md).

`tests/reproducers/programs/rename_beside_reads_expires_session.py` passes. Its longest round took 0.6 s.
With `--setxattr` it took 2.7 s, so that call can still delay a recall.
