# Bug 410: a preempted `read` returns zeros for another mount's append

Status: a limit of FUSE.

The developers (models) recorded it as a limit in `docs/posix.md`.

## Symptom

A cached `read` of the last page returns zeros for bytes that another mount has just appended. It was seen only in the
kernel model. On a real, overloaded machine, four readers made 4 million reads beside 348 appends without one.

## Cause

`filemap_read` reads `i_size` after it has taken the page, and does not check that the page is still cached. A reader that
is preempted there for the whole recall copies the old padding up to the new size. Since the fix of bug 52, that size
arrives after a few round trips even if no other call asks for it, so a shorter preemption suffices.

## Attempts

None was built. The read sends no request, so the daemon would have to let every runnable thread of the machine run before
it raises a size. Each append would wait for that, and a starved thread can delay it beyond the lease; see bug 356.

## Tests

`PageCacheRace.AReadThatIsPreemptedDuringAnExtensionReturnsNoPadding` in `tests/kernel_model` is an expected failure.

## Kernel source (6.12.124)

`filemap_read` (mm/filemap.c) calls `filemap_get_pages`, then `i_size_read`, and then copies. It holds only a reference to the folio, so an
invalidation does not wait for it, and it sends no request by which a daemon could know the reader.
