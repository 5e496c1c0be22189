# The rescue of a crew's branch published the thief's updates beneath it
- State: fixed
- Kind: security
- Case: `operator/recovery-lets-in-a-revoked-thief`
- Found by: an independent tester (a model)
- Test: `TestTheRescueOfABranchPassesOverAThiefsPartOfIt` in `internal/protocol/ledger`

The post recovered all 10 of a thief's updates while its status called them withheld. Withheld terms were cut only off the end of a branch.

The rescuer now asks `Tree.Withholds` of each packet. It still fetches a thief's packets that lie under a crew's, since they may be needed to read those.

The first fix also claimed each republished ancestor under its own name, so that a later ruling would not meet packets that were settled already. That did
the work twice. A ruling now has the rescuer take back its settlements, as damage to its log does.

Cost: a ruling or revocation makes a post read any branch that is still held once more.
