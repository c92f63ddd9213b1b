# Bug 3501: a read from the disk cache hangs if the disk's page cache is cold

Status: fixed.

Found by an independent tester (a model), in 0.4.0.

## Symptom

After a reboot, `cksum` of 200 cached files waited for over 70 s, with no fault.

## Cause

`use_block` reads the disk cache with `RWF_NOWAIT`. A failed read starts the kernel's read-ahead, so the second attempt in `fetch_blocks` could succeed. The operation then
had no request to wait for, and waited for any event.

## Fix

`fetch_blocks` only asks whether a block is loaded. So each block that the operation has missed gets a request.

## Tests

`tests/reproducers/data/read_from_cold_disk_cache_hangs.py`

## Cost

Such a block is read on another thread, although a second attempt might have succeeded.
