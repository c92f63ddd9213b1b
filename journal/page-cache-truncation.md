# Truncations of the page cache

[One rule for the kernel's size](resizes.md) has replaced most of the waits below.

## Problem

After it has stored a size, a kernel thread truncates the page cache without a request. It sleeps on each
page whose READ the daemon holds. If another mount extends the file meanwhile, the thread then zeroes or
discards current data, and a store saves those zeros.

A comparison of the [kernel model](kernel-model.md) with Linux 6.12.124 showed that an extension also
clears the gap from the cached size on. So does a `chmod` whose reply has a larger size. With that in
the model, 19 of 60,000 seeds failed. Half of the 14 that were traced were of this kind.

## Options

| Option | Outcome |
|---|---|
| Fail the held READ | The kernel repeats only read-ahead, which the request does not identify. |
| Ignore trailing zeros in the write-back | Would silently drop a store of zeros. Not built. |
| Reply with the old size | A fault after `ftruncate` would raise `SIGBUS`. Not built. |
| Keep the lease until the thread has returned | Does not help if the kernel's size was outdated before. Not built. |
| Answer the held fills before a truncation, and refresh the size before another SETATTR | Chosen. |

A fill restarts the drain of a recall, so only four truncations per recall get this order. A `write` clears
its gap before it sends any request, so that case remains.

## The lock of the inode

A drain waits for the lock of a file, because its holder may delay a write-back. It gave up after 1 s,
because the holder may also wait for a lease.

| Condition | Outcome |
|---|---|
| Identify the holder from the held requests | Impossible for a `write` whose buffer faults in another file. |
| A direct read, which checks `fuse_range_is_writeback` | Exact, but needs a descriptor of the file. |
| Every runnable thread has run, and the file had no write-back or truncation meanwhile | Chosen. It misses threads that `/proc` hides. |

With the delay set to 0 and only stores, `close` and `fsync` in the workload, 2 of 6,000 seeds lost a store
without the wait for threads, and none with it. The normal workload showed no such loss in 15,000 seeds.

## Other faults from these sweeps

Each appeared in one to three of 100,000 seeds.

| Fault | Fix |
|---|---|
| A reservation that began during a recall did not count as recalled. Its WRITE waited for pins with a locked page, until the session expired. | The recall handler is asked, and the flag is deleted. |
| A `read` missed another mount's data while an extending `write` was between two requests. | A recall unconfirms that size. |
| A drain outlived its session, because no event followed the loss of its reservation. Calls on its files then hung. | Every incomplete drain is polled. |
| An extension stopped waiting for the preempted thread of a refresh, which then discarded a store. | Only polls that find the thread asleep count. |
| A page beyond the end of the file had no space when an extension kept it. | It is reserved too. |

## Wrong guesses

- Dropping a page beyond the end after its fill was not enough, because the store came first.
- The exclusion for a full file system excused every later failure of the mount, which hid the last fault
  above. It now follows each write-back from the fill of its page.
- The exclusion after a suspend ended at a 200 ms poll, which could precede the daemon's own timer. It also
  covered suspends that were shorter than the lease.

## One path for truncations

At commit 0b8103b, 3 of 100,000 seeds failed, and more with a stall of the refresh thread.

| Fault | Fix |
|---|---|
| An open with `O_TRUNC` set the size to 0 a second time, after another mount's write. A write-back that was queued behind a preempted `ftruncate` undid it. | `FUSE_ATOMIC_O_TRUNC` is off. A truncating open took 308 to 332 µs before and takes 369 to 381 µs (medians, loaded machine). |
| A `read` returned zeros beyond the end of the file during a preempted `ftruncate`. | A short fill waits for that thread, or reads the kernel's size if the thread is unknown. |
| The same zeros, after another mount had shrunk the file and while a truncation was held. | That fill fetches its data, and then follows the truncation. |
| The truncation by a refresh slept on a fill that waited for the exclusive lease, and then zeroed another mount's append. | The lease and the last page are acquired before the refresh. |
| A page was dropped and filled again between the copy of a `write` and its request. | The page is dropped if another thread has filled it since the last write. Counting the writer's own fills too raised a 16 KiB read and write from 120 to 330 µs. |
| A drain waited for the lock of a file that was no longer reserved, whose holder waited for the recall. | It stops waiting when the reservation ends. |
| A write-back that was queued behind a truncation was accepted in the next session. | The file's write-backs fail until that truncation has returned. |
| The write-back of an interrupted WRITE waited for the lease, and blocked a recall. | It fails with that WRITE. |
| A drain overtook a refresh that slept on a write-back, and a store beyond the outdated size was lost. | The drain of a reserved file waits for that thread, for up to `kRefreshTimeout`. |

A `write` that ends inside a page may hold the lock of that page, so its invalidation used to follow the
reply, and the checker excluded the case. `FUSE_NOTIFY_RETRIEVE` takes no page lock. If the cached bytes differ
from those of the `write`, the page is another one, and is dropped first. Beside a thread that dropped and
reloaded the page, a load after `pwrite` was stale for 3 of 233,000 writes before, and for 0 of 380,000 afterwards.

## Review of the exclusions

| Exclusion | Finding |
|---|---|
| Zeros from a `read` during a truncation | The checker tested the content and the existence of a cell separately. The check `false hole` joins them, and failed 165 of 12,000 seeds before `O_TRUNC` used SETATTR. It also finds the fault that 5051d8d fixed. Beside `O_TRUNC`, ext4 returned zeros in none of 2.8 million reads, and a real mount in 4 of 3.0 million. Beside a truncation to 1 KiB, ext4 did in 764 of 2.4 million. |
| Stores that the kernel may discard | They were exempt from their condition alone. The kernel function must now also discard them. Without any such exemption, 1 of 20,000 seeds had a `stale read`. |
| An excluded store stays undurable after another mount has seen it | Needed in 2 of 27,000 seeds. In the traced one, the store became visible only after the concurrent `write`. |
| A load from a page whose `write` was withdrawn | Kept. Linux 6.1 unmaps a range before it waits for a page lock, so an invalidation of the held page might serve as a hook. It would block a thread for each held fill. Not built. |

## The last false holes

At commit 8347073, 8 of 100,000 seeds failed with `false hole`.

| Seeds | Fault | Fix |
|---|---|---|
| 22843, 22998, 44059, 62529, 85306 | After its reply, a direct `write` slept on the page of a fill that waited for the drain. It raised the kernel's size after another mount's truncation. | A drain first waits for that call, and answers fills meanwhile. If the call outlasts the lease anyway, a short fill waits for it, and its end unconfirms the size. |
| 18733, 47051 | A short fill skipped its refresh, because an earlier refresh still waited for its GETATTR. | It starts another refresh. A thread without a reply truncates no page. |
| 37402 | No padding: a store was lost with its session. A held `ftruncate` then succeeded and cropped its queued write-back, so the loss was not reported. | That truncation fails with `EIO`. A reply with the old size would avoid the error, but leave the kernel's size above the file's. Not built. |

The sweeps after these fixes found four more faults, each in one seed.

| Fault | Fix |
|---|---|
| The last page was filled again before the request of a `write` that extended it, whose new size exposed the padding. | That page is dropped before the reply. The wait is bounded, because the `write` may hold its lock. |
| A `chmod` that could not refresh the size zeroed the page of a held fill. | It follows that fill, whose refresh sets the size. |
| A downgrade overtook a preempted refresh, whose truncation then slept on a fill that had lost its reservation. | That fill no longer counts as ready, so the refresh fails and is repeated. |
| A fill that followed an extension waited for space, and then for the drain. The extension zeroed another mount's write in its page. | It keeps its precedence until the status is invalidated. |

The rule "answer no short fill while the kernel's size can exceed the file's" cannot hold alone, because the
thread that will raise the size sleeps on that fill.

## A truncation that fails

A short fill was deferred behind a truncation, which then failed with `ENOSPC`. The fill still skipped its
refresh, and the kernel padded it up to its old size. It now follows the thread of that truncation, and a refresh.

## An extension that outlasts its page job

In seed 1324871 of 80fea0b, an `ftruncate` zeroed another mount's data in a dirty page, from the kernel's
outdated size on. The first guess was that the truncation had missed the fill of that page. But its reply came
exactly 50 polls after the fill: it had started the page job and then stopped waiting for it. The job was waiting
for a starved thread that had received a LOOKUP reply. The truncation now waits for such threads itself, without
a limit. A page job whose own thread gets no CPU for 100 ms can still be overtaken.

## A revalidation that sleeps on a page

Seeds 1426887 and 1524264 of 80fea0b, outside the range of the earlier sweeps, found a removed name in the
cache. A thread revalidated the name of a closed file that another mount had resized, and was preempted.
Another thread opened the file and locked a page. The first one then slept on that page, so the recall took
its reply for applied, and it started the name's timeout after the expiry.

Giving such a name no timeout would leave it uncached until something confirms the size, which a `stat` need
not do. Instead, the next open of the file waits until those threads have run. The first version missed the
fast path of read-only opens: both seeds passed, and only the directed test failed.
