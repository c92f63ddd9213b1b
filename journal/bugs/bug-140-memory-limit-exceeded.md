# Bug 140: the discard report and parallel walks exceeded `memory_limit`

Status: fixed.

## Found by

An independent tester (a model).

## How it showed

The daemon reached 145 of 128 MiB in an expiry, and 75 of 64 MiB in 64 walks over large attributes.

## Cause

The report copied every cached name. Each of many concurrent grants could have 4 MiB.

## Fix

The report keeps only the names of lost objects and their ancestors. A request limits its optional
records to a quarter of the metadata cache, divided by the number of outstanding requests.

## Tests

`tests/reproducers/leads/discard_report_exceeds_memory_limit.py` and
`tests/reproducers/data/parallel_walks_exceed_memory_limit.py` pass (one run each). They peaked at 100
and 43 MiB.

## Cost

The new field `optional_limit_bytes`, which older servers ignore. It is on a build's path, but at the
default limit it lowers a grant only above about 17 outstanding requests.
