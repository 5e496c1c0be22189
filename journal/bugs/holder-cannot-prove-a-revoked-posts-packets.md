# A tablet that never fetched a volume's sums cannot give a revoked post's updates to its neighbour

- State: open
- Kind: hang
- Case: what is left of `core/revoking-the-post-keeps-a-neighbours-updates-back`
- Found by: a developer (a model), as what a fix left
- Test: no test yet

**How it shows.** By reading. It has not been staged.

**Cause.** Such packets need their volume's list of sums. A holder of part of the volume [saves a list that it has fetched](revoking-the-post-keeps-a-neighbours-updates-back.md), and cannot work one out.
