# Bug 51: `readdir` ends early beside a second listing

Status: fixed.

Found by an independent tester (a model).

## Symptom

A program that deleted each listed file got 2,046 of 3,068 names, while another descriptor listed
the directory.

## Cause

The second listing rebuilt the kernel's cache without the entry at the reader's offset.
`fuse_readdir_cached` then reports the end if the last page of the cache is full.

## Fix

The daemon answers OPENDIR, without `FOPEN_CACHE_DIR`. The code that invalidated cached listings is
deleted.

## Tests

`tests/reproducers/programs/listing_ends_early_beside_second_listing.py` gets all 3,068 names.

## Cost

Each listing sends OPENDIR, at least two READDIR requests and RELEASEDIR, which the daemon answers
from its cache. This is on a build's path.
