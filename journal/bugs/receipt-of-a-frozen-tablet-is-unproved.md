# The simulator did not know that a frozen tablet had had an order on another branch
- State: fixed
- Kind: wrong
- Case: campaign seed 540175
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`, with `540175.yaml`

**How it showed.** It broke `receipts`. After a theft, four promotions and a heal, two tablets whose readers were frozen were listed as having received order 561.

**Cause.** The list was right. The publisher had retried that order on both sides of a split, and it was number 205 on the side that lost. Both tablets could deliver that branch up to 304 when they answered.
For a frozen reader, the simulator kept one bare number: the highest that the node could deliver. It compared that with the order's last number, so it missed this copy. It would also have believed a false receipt, if the tablet had passed that number on another branch.

**A wrong guess** was that the tablets held the order beyond a gap.

**Fix.** The simulator keeps that number for each term, and notes each place at which a post lists an order. A frozen tablet has had an order only if it has passed one of those, in that term. The checker is as it was.

**Cost.** None.
