# The map called a republished order withdrawn
- State: fixed
- Kind: wrong
- Case: `republished-order-is-withdrawn-again`
- Found by: an independent tester (a model)
- Test: `TestANoticeSaysWhetherItsCursorsUpdateIsWithheld` in `internal/protocol/ledger`

**How it showed.** The operator had let in a withheld order, and an honest branch then stranded the new copy. The map said "Do not act on it" for 9 s, until it was recovered.

**Cause.** The map had begun to [ask about each order's own term](thiefs-order-is-never-withdrawn.md), and the answer took no notice of rulings.

**Fix.** [The same change](unsure-revocation-leaves-a-thiefs-alarm.md) says `honest` for an update that a ruling has let in.

**Cost.** None.
