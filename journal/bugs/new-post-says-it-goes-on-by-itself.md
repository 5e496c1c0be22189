# A post promised to go on by itself, and then waited for good

- State: fixed
- Kind: wrong
- Case: `shift/new-post-says-it-goes-on-by-itself`
- Found by: a tester (a model)
- Test: `TestAPostThatWaitsOnlyForPromoteSaysSoAndRaisesTheAlert`

**How it showed.** A new site's post, installed from a copy, said that it would go on once a tablet was back. With that tablet back it waited for `promote`.

**Cause.** The words were added whenever a member was out of reach.

**Fix.** The reason asks the election's own rule whether the answers so far would hold the poll up anyway, and then says that the wait may go on. The live page and the dispatcher's screen follow the reason.

**What it cost.** Nothing.
