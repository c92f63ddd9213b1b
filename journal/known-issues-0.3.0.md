# The known issues of 0.3.0

The README of 0.3.0 listed 106 bugs in 75 rows. Fixing them one at a time had stopped converging, so they were grouped by root cause. Three rules
removed whole groups: a daemon needs root, an upgrade has an end, and a restored copy gets a new identity.

A row counts under the last state that any of its bugs has. A bug with an open remainder counts as open.

| State | Rows | Bugs | Numbers |
|---|---|---|---|
| Fixed | 23 | 28 | 18 27 39 102 205 353 361 370 372 548 570 592 594 600 657 671 677 721 761 880 881 886 891 900 901 902 906 907 |
| Unreachable | 9 | 15 | 33 108 121 351 355 371 386 401 526 535 562 582 703 710 887 |
| Limit | 28 | 45 | 7 9 11 25 43 52 58 61 65 66 69 70 72 81 88 91 92 109 116 117 125 304 340 348 367 392 397 410 500 504 507 521 533 537 560 584 595 597 656 664 665 668 675 747 760 |
| Open | 15 | 18 | 24 48 84 89 110 146 314 356 362 368 391 393 420 542 573 651 704 711 |

- *Unreachable* means that the configuration is refused.
- A *limit* has a proof or a failed attempt in its file. The kernel source was Debian's 6.12.124. These rest on cost or on failed attempts, and are not
  impossible to fix: 9, 81, 109, 367, 397, 521, 533, 537, 597, 664, 668 and 760. Bug 304 is an intended refusal. Bug 88 is fixed for locks that nobody else took.
- The fixes of 39, 102, 205, 548, 657 and 671 need `epochfs restore`.

Ten of the table's open bugs, and the new 1002 and 1090, gave wrong answers or changed data, so they preceded speed work. They were settled afterwards:

| State | Numbers |
|---|---|
| Fixed | 89 362 420 711 1002 1090 |
| Fixed in part; the remainder is a limit | 24 48 84 314 |
| Limit | 368 651 |

Of the 106 bugs, 32 are now fixed, 15 unreachable, 51 limits and 8 open: 110 146 356 391 393 542 573 704.

[Known issues](../docs/known-issues.md) describes all that remain.
