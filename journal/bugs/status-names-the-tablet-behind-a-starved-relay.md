# The post's status named only the healthy tablet behind a starved relay
- State: fixed
- Kind: wrong
- Case: `status-names-the-tablet-behind-a-starved-relay`
- Found by: a tester (a model)
- Test: `TestThePostNamesAStarvedRelayWithTheTabletBehindIt`

**How it showed.** A relay ran for 35% of the time and stayed current. In 20 looks of 20, `Falling behind` had only the healthy tablet behind it. With a starved post, it also had the tablet that the post was slowing for.

**Cause.** Only a tablet that lags reported a trouble, so the post never heard of the relay's.

**Fix.** A starved relay that keeps up reports that it is *strained*, which decides nothing. Status names it before any neighbour of it that falls behind. The tablet that limits the post is left out.

**What it cost.** Two bytes in such a relay's reports. Only a relay with no other links to choose says it, since elsewhere its neighbours can leave it.
