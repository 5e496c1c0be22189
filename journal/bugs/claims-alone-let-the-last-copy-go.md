# A last copy can be shed on claims that nobody has proved
- State: open
- Kind: loss
- Case: its test
- Found by: review
- Test: `TestTheLastGoodCopyIsKeptHoweverManyDisksClaimTheirs` in `internal/protocol/ledger/keep`

**How it shows.** A tablet sheds with no proof if the post and enough other members claim the segment. If all of them have lost it unawares, that was the last copy. The tablets' claims are unsigned, so a member with a changed
program can stand in for all but the post.

**Cause.** keep/shed.go `isPlentiful`. With 800 full tablets some 20 segments are shed each second, and the post cannot read 19 MB for each.

**Done so far.** It took two members beside the post, and now takes eight, so a site with up to eight tablets always asks for proof. `TestTheLastGoodCopyIsKeptThoughEightOtherDisksClaimTheirs` shows that.
In the test of a large site, a link carries 4.2 messages a second for the roll, up from 3.5.

**Left to try.** Have members sign their claims, and claim only what they have read back lately.
