# Appointing a spare ended an observer's mark with no word

- State: fixed
- Kind: promise
- Case: `shift/appointing-a-spare-ends-an-observer-for-good`
- Found by: a tester (a model)
- Test: `TestAnObserverIsNotMadeASpareUnawares`

**How it showed.** Headquarters was made a spare, and its thin link then slowed the whole site. The mark could not be put back.

**Cause.** `site spare` asked no node, and an appointment lasts as long as its key.

**Fix.** With a node in reach, the command refuses an observer. If one is appointed anyway, the post warns, and gives the way back: revoke it and enrol it anew, which [now works in place](found-tablet-cannot-be-enrolled-anew.md).

**What it cost.** `site spare` asks a node, and goes on if there is none.
