# Two pages disagreed on whom a starting post waits for
- State: fixed
- Kind: promise
- Case: X8, C12
- Found by: review
- Test: `TestWhenAPostOpensItsTerm` in `internal/protocol/ledger/election`, and `TestAnOldHoleHoldsUpNoPostAndIsMendedWhenItsHolderReturns` in `internal/protocol/ledger`

One page had a whole post wait for all of its last neighbours, and the other for all but one. One had any damage make it wait for every tablet, and the other only damage at the end.

The code was taken to be right, and the operator's page was changed to say the same. An accepted update has two witnesses, so with one of them silent the other still answers. A hole further back
changes no number, so it need hold nothing up while the post knows the keys that lay in it.

**Why it stayed open.** For damage, that was a weaker promise and no fix. A post can wait for every tablet whenever it knows of a hole, and [for a time it did](restart-forgets-damage-and-last-copy-is-shed.md). So a second reader put
the third release's words back. No wrong answer is known to follow from going on. Waiting would stop a site for one old bad sector and one absent tablet, until somebody promotes the post.

**Fix.** Waiting for every tablet was only ever a way to use no number again. The answers of [the panel](../the-panel.md) now prove that, for a damaged log as for any other, so the manual has one rule for both.

A second reader agrees. An old hole holds no number that the panel does not vouch for, and a post that does not know the keys in it still waits.
