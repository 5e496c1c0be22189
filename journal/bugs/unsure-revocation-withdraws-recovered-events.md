# An unsure revocation had ATAK withdraw events that were already recovered
- State: fixed
- Kind: wrong
- Case: `unsure-revocation-withdraws-recovered-events`
- Found by: an independent tester (a model)
- Test: `TestANoticeSaysWhetherItsCursorsUpdateIsWithheld` in `internal/protocol/ledger`

**How it showed.** A lost post's branch had been recovered. That post was then revoked at a tablet which had missed its restart. A crew that came back later had a true emergency cancelled for a moment, and a chat message withdrawn.

**Cause.** [My fix for a term in doubt](unsure-revocation-leaves-a-thiefs-alarm.md) went by the limit for what may still be published again, which is then nothing. Its first test had this very story, and asserted the wrong answer.

**Fix.** An update that has come again is not withheld. The test now also compares the notice with what the stream has.

**Cost.** None.
