# At a takeover, an equal reading from a second broker whose bridge has since gone can cancel one that was on its way
- State: open
- Kind: loss
- Case: its test
- Found by: review
- Test: `TestASecondBrokersEqualReadingsCancelNone` in `test/bridges`, which skips its last case while this shows

**How it showed.** A bridge is killed with readings on their way that no post has. A second broker's bridge publishes equal ones on the same topic, and stops. A bridge with another folder then takes the first session over at a post that has not heard of the second broker.

**Cause.** The stream does not name publishers, so [the bookmark](second-brokers-readings-cancel-the-firsts.md) takes the equal updates for the session's own.

**Why it is open.** Only a mark on every update would tell them apart, and that changes what every reader gets. Without bookmarks, a third of all takeovers on a busy machine repeat a reading.

**Cost.** None, since nothing changed.
