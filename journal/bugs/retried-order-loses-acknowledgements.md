# An order that both sides of a split logged loses the losing side's acknowledgements
- State: fixed
- Kind: loss
- Case: none
- Found by: a tester, on real nodes
- Test: `TestAnAcknowledgementCountsForAnOrderThatBothSidesOfASplitLogged` in `internal/node`

**How it shows.** An order is on its way as the mesh splits, so its publisher retries it at the spare. Crews beside the old post get it too, and acknowledge it. After the heal the post lists them as having only received it, for good.

**Cause.** A tablet knew an order by its first place. Each copy has its own, and the rescue leaves the loser's out, since the stream has that update.

**Fix.** The tablet also keeps a hash of the publisher, counter and body, and copies with one hash share their acknowledgement.
It takes the hash when a reader gets the order, or from its log if the order is short. So a long one must have been read at both places.
The post could have sent the hash, but its longest call has no room for that.
