# After a restart, a publisher's second update was taken before its first
- State: fixed
- Kind: loss
- Case: its tests
- Found by: review
- Test: `TestASecondUpdateThatOvertakesTheFirstIsNotTaken` and `TestAnUpdateThatWasNeverPublishedIsNotToBeSkipped` in `internal/protocol/ledger`; `TestOffersInAnyOrderAreTakenInTheirOwn` in `internal/protocol/ledger/offers`

**How it showed.** In any term but a site's first, the post took counter 2 with no counter 1. It then called 1 `unreadable`, which tells a publisher to skip an update that was never published.

**Cause.** Two guesses were taken for facts: that an offer which leaves a gap comes after a branch, and that whatever lies in such a gap was published.

**Fix.** [A gap needs its publisher's word](../gaps-in-a-publishers-counters.md), and `unreadable` needs a hole.

**Cost.** A publisher whose last accepted updates are on a branch waits 0.5 s longer, once. If it is run again from its start, it waits for that branch, where it used to skip.
