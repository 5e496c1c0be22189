# Splitting the ledger by job

## The problem

The ledger was one type with about 250 methods in 38 files, and any of them could touch any field. Intake read the poll, the press answered
offers, and a node's role was whichever of two pointers happened to be set.

## Options

| Option | Outcome |
| --- | --- |
| Prefix the files only | Not built. It reads better, and nothing keeps it true. |
| A package for each job | Built for the rescue, which needs seven calls of a replica and three of a post. The other four share the log, the term, the mark and the facts, so nearly every field would be exported. |
| A type for each job, each embedding the one below | Chosen for those four. The compiler refuses a reach upwards, and the few that are needed are listed in `duties` and `clerk`. |

The compiler proved its use at once: a change made while the split was being prepared read a witness's field from the replica, and did not build.

Roles change only in `becomeFollower`, `becomeCandidate` and `becomePost`. `Check` states what holds in each, and reads no disk, because a read
can discover damage and so change the run that is being checked. It has not yet caught a bug that the checker missed.
