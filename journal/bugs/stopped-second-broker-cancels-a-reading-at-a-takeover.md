# At a takeover, an equal reading from a second broker whose bridge has since gone can cancel one that was on its way
- State: fixed
- Kind: loss
- Case: its test
- Found by: review
- Test: `TestASecondBrokersEqualReadingsCancelNone` in `test/system/bridges`

**How it showed.** A bridge is killed with readings on their way that no post has. A second broker's bridge publishes equal ones on the same topic, and stops. A bridge with another folder then takes the first session over at a post that has not heard of the second broker.

**Cause.** The stream does not name publishers, so [the bookmark](second-brokers-readings-cancel-the-firsts.md) takes the equal updates for the session's own.

**Fix.** No reading is dropped any more for being equal to an update. The broker is [told each offer](../handing-offers-over.md), and the successor makes it again. The bookmark and the leases that watched for a second broker are gone.

**Wrong turns.** We held that only a mark on every update could tell them apart. The post already tells them apart, by publisher and counter.

**Cost.** That of the handover.
