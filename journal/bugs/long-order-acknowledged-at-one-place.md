# A long order's acknowledgement did not count for its retry
- State: fixed
- Kind: promise
- Case: its test
- Found by: the campaign
- Test: `TestALongOrderThatIsAcknowledgedAfterAPowerCutCountsForItsRetryToo` in `internal/lab/sim`

Each side of a split may log the same order, and a tablet knows the two for one by a hash of the whole update. It noted that hash when a reader got the order, or from a glimpse if the order was short.
A tablet read an order of 1 MiB, lost power before it had saved the hash, and acknowledged the order after its restart. The winning post then listed it for good as having only received that order.

An acknowledgement now reads the whole order if the hash is missing.
