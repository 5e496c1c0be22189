# A post waits for good for a stand-in that has been revoked
- State: fixed
- Kind: hang
- Case: `order2/post-waits-for-a-revoked-stand-in`
- Found by: an independent tester (a model)
- Test: `TestAPostTakesOverFromAStandInThatIsRevoked` in `internal/protocol/ledger`

**How it shows.** It takes several faults (the post is off for 25 s; the stand-in is then lost, and revoked). The tester saw this: with every remaining member in reach, the post refused for the whole 45 s after the revocation, with "no word from tablet-5, and goes on by itself when enough are back". Tablet-5 is the revoked one. The wait before the revocation is documented. 89f110f passes. In one more run, a spare went on naming two revoked members of the panel.

**Cause.** It bids only as an heir, and so never asks the whole site. Its list of awaited nodes includes revoked ones.

**Fix.** Once the post is revoked, a spare that is no heir gives the heirs 10 s, and then bids too. It opens its term on the answers of every member. Nobody is listed as awaited once revoked.

**Cost.** It needs every remaining member, since the stand-in may have left its panel.
