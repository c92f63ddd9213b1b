# Enforcing restricted credentials

## Problem

A workstation's user has root there, so the shards must enforce permissions against a modified
client. Three things make that harder than in NFS:

- Batches are folded, so a legal history can look illegal: `chmod u+w d; touch d/f; chmod u-w d`.
- A rejection at replay discards work that the application was told had succeeded.
- Inode ids are consecutive and an object's ancestors may be on other shards. At first only the
  object's own mode was checked, and a 0644 file under a 0700 directory was readable by id.

`docs/security.md` has the resulting rules. The options below were compared by reasoning; only the
chosen ones were built.

## One set of rules, applied twice

The design recorded rights with each lease. That is unnecessary. Only an owner changes permissions,
an owner may grant itself anything, and another session's `chmod` recalls the writer. So the state
before a batch decides every mutation in it. `CredentialRights` judges each mutation on the client,
which learns its credential when the session opens, and each folded change on the shard.

Two rules involve two objects, which may be on different shards. Each part reports what it needs and
what it proves, and the coordinator compares the sets, as it does for links. This adds no round trip.

| Rule | Needed by | Proven by |
|---|---|---|
| Sticky bit | The removed entry | The child's record |
| Inherited group | The new object | Any writable set-group-ID directory in the batch. The final parent would not do: the object may have moved, and the directory that created it may have been cancelled by folding. |

## Ancestors

| Option | Verdict |
|---|---|
| Unguessable ids or capabilities | Ids must be contiguous for leases, and a capability survives a later `chmod`. |
| Store the effective permissions in each object | A `chmod` or move rewrites a subtree. |
| The shard caches remote ancestors under leases of its own | Those conflict with the requester's exclusive leases. They would flush a workstation's own builds, and a request for both a directory and its child could livelock. |
| The coordinator filters replies | The shard has already granted the leases, exclusive ones too. |
| **Ask the parent's shard on each request** | Chosen. No state survives the request, so failover needs nothing. It costs a datacenter round trip per change of shard along the path. |

Asking is not enough, because of two races with `chmod 700 d; echo secret > d/f`:

1. The `chmod` is still in the writer's cache, or committed but not yet applied on the directory's
   shard. The writer then holds the access key exclusively, so the check recalls it first.
2. Both steps complete between the answer and the grant. So an answer covers only keys that have not
   changed since the question. `ChangeLog` records changed keys while a question is outstanding.

The requester's own batch may also be applied on the child's shard before the parent's. A missing
directory therefore counts as searchable if the requester holds it exclusively.

Replay does not check ancestors. Nobody has seen an object since its exclusive lease was granted, so
the writes could as well have preceded the `chmod`. Block reads are checked, although the same
argument applies, because leases on a whole tree are much cheaper to hoard than its data. The price
is that an open descriptor stops working when an ancestor is closed.

Under a search-only directory the name is the secret. The proof of knowing it is a lease on the entry
or on the child. That made three leases on unused ids matter, all now refused to a restricted
session: requesting a reference, keeping one in a release, and an edge-backed lease, which would let
it create an object under an id of another session.

## Cycles

An honest client's pins exclude cycles. For a restricted one, the coordinator follows the resulting
parents of each changed directory to the root and requires a lease on each, while it holds back the
session's releases. Without the leases, two sessions could each pass and form a cycle together. A
batch that only creates directories asks no shard.

## Objects that are writable but not readable

`Access` changes as a whole, so renaming an unreadable file sends its extended attributes back. A
grant replaces a hidden value by its size, which keeps charges exact, and the shard restores it.

A partial write normally loads its block, because an epoch sends one range per block. For a
write-only file the client instead seals the epoch before a write that would leave a gap.

## Revocation

A list that only the root shard stores would put that shard on the path of every session, and a list
pushed into memory leaves a window after each restart. So every shard stores it. Edges do get it
pushed: in the window a revoked client can only append epochs that no coordinator will read.

## Wrong guesses

- **A denial answers the operation.** Requests are shared between operations and repeat their
  earlier needs, so a denial may concern something else, such as a file that was unlinked during a
  lookup. Retrying once was the first fix, and the simulation still produced a false `EACCES` in 1 of
  300 seeds. Now a denial counts only if the request named exactly what the call still needs.
- **Pins are always obtainable.** A writer pins the ancestors of a file's first link, which may be
  private. After a denial it writes without pins, and its saves wait for the datacenter. Each such
  write costs the round trip of the denial.

## Evidence

All on the simulated cluster, with three shards.

| Run | Result |
|---|---|
| Cold read of 2,000 files in 100 directories, two shard changes below the root, and one directory move | 17 lease requests with either kind of credential. 34 checks between servers for the restricted one, 0 for the other. |
| 1,000 seeds of 1,800 random mutations by two restricted clients and an administrator | No rejected epoch; `fsck` clean |
| 1,000 seeds of readers racing with `chmod` and writes | No secret read |
| 2,500 seeds of the fault simulation | No violation; 314 of them made checks between shards |

| Planted bug | Caught by |
|---|---|
| No recall of an ancestor's writer | 6 directed cases, and 1 of the 20 racing seeds |
| No change log | The directed test in `tests/participant` only. The 20 racing seeds missed it. |
| No sticky check on the client | 3 directed cases, and 4 of the 20 random histories |

## Revoking an edge

An edge that caches data keeps far more than uncommitted epochs, so its credential must be revocable.
A revoked edge counts as unreachable, which every path already handles.

| Option | Result |
|---|---|
| A check in the TLS handshake | It leaves open connections alone, and the simulator has no TLS. Not built. |
| The ids in the cluster map | A second list with its own distribution, and the root shard does not know the role of an id. Not built. |
| A wrapper of `Connection` that checks the peer's first message, and again when the list grows | Chosen. Nothing confidential is sent before an edge's first answer. |

A renewal carries the number of ids that the mount knows, so the list is sent only when it has grown.
The list includes the ids of clients, which are serial numbers.

## Open points

- A denied request still causes its recalls.
- A request keeps its ranges reserved while another shard waits for an ancestor that a cut office
  holds edge-backed.
- Server credentials cannot be revoked. That needs a check on followers and in the TLS
  handshake.
