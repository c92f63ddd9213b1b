# Bug 388: a page fault starves beside two appenders

Status: fixed.

Found by an independent tester (a model).

## Cause

That of [bug 106](bug-106-read-starves-beside-appends.md). Its fix did not count a fill that had yet to
reserve its pages.

## Fix

The recall also waits for such a fill.

## Tests

`tests/reproducers/programs/page_fault_starves_beside_two_writers.py` showed it, and passes now.

## Regression

A change for [bug 567](bug-567-link-beside-page-fault-stalls-recall.md) made the recall wait only for a fill with `is_loading`. A fill of a
mappable file lacks that flag until it has reserved its pages, which follows its download. A developer (a model) saw the script fail.
The script of bug 390 was still blocked after 15 s in 18 of 18 runs on two CPUs, and had taken at most 1.6 s before the change.

The recall again waits for each such fill. Both scripts then took at most 1.7 s in 18 runs each.
`ADrainWaitsForAStarvedFillOfAMappableFileWithoutAReservation` in `tests/kernel_model/recall_order_test.cpp` fails without that.

## Cost

That of bug 106.
