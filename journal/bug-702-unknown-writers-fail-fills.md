# Bug 702: readers of a growing file get EIO or SIGBUS beside untraceable writers

Status: open.

Found by an independent tester (a model).

## Symptom

Two untraceable processes overwrite the start of a file through `O_RDWR`, while another mount appends. A read of the last record
gives `EIO` within seconds, or a load raises `SIGBUS`. Writes through io_uring also cause it. No loss was seen.

## Cause

By the code, an unknown call may not hold the inode's lock, so `prepare_announced_write` admits it while a drain postpones fills.
The write sleeps on such a fill. The drain uses up its restarts, the other mount extends the file, and `follow_page_truncation`
fails the fill, whose data the write would zero.

## Attempts

None was run. Postponing an unknown call can make the drain wait for a lock that this call holds.

## Tests

`tests/reproducers/programs/read_beside_untraceable_writers_gives_eio.py` shows it. It is a race.
