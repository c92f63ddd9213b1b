# Bug 3041: ancestor outage makes sendfile miss append

Status: open.

Found by an independent tester (a model), in 0.4.0.

## Symptom

While an ancestor's shard is down, `sendfile` on a restricted mount with a valid session gives a false end of file.

## Tests

`tests/reproducers/leads/ancestor_outage_makes_sendfile_miss_append.py`
