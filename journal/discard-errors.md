# The first error after a discard

## Problem

In 2 of 61 discards of the [promise check](promise-check.md), the writer's first error was `ENOENT` or
`ESTALE`. Only mutations, saves and open descriptors failed with `EIO`, but the kernel sends reads
before a mutation, and the new session answered those from the committed state.

| Discarded | Next call | Request that failed first | Error |
|---|---|---|---|
| A create or rename | any, on the new name | LOOKUP | `ENOENT` |
| A create | any, through a directory descriptor or the working directory | GETATTR | `ESTALE` |
| An unlink or rmdir | `mkdir`, or `open` with `O_EXCL` | LOOKUP | `EEXIST` |
| `chmod u+w` or `chown` | `open` | GETATTR, then the kernel's check | `EACCES` |

A program may handle each of these as a normal result, as `rm -f` and `mkdir -p` do.

## Options

| Option | Outcome |
|---|---|
| Fail every read until `recover` | Not built. Nobody could inspect or copy anything before accepting the loss. |
| Fail every lookup of an absent name | Not built. It misses `EEXIST` and `EACCES`, and breaks include paths in untouched trees. |
| Fail the reads that the discarded epochs affect | Chosen. The client keeps the changed names, and the access records of the changed objects. |

An object whose permissions were only tightened stays readable, and so does the root. An inode id that
does not exist gives `EIO` whatever removed it. Listings and file contents show the committed state.

The simulation's model permitted `EIO` only for mutations. It now also permits it for a read of a name
or object that a lost mutation used. A model that did not write that change reviewed it.
