# A post whose hole was filled bit by bit wrote its whole state again for each bit
- State: fixed
- Kind: promise
- Case: campaign seed 8100454
- Found by: the campaign
- Test: `TestAHoleThatIsFilledBitByBitCostsOneMend` in `internal/protocol/ledger/pager`, and `TestTrialsThatOnceBrokeAPromise` with `8100454.yaml`

**How it showed.** An emptied post lacked 2,048 packets. Once their holder was back they came about 25 at a time, and the idle post made 2,017 packets in 4 s. The simulator stopped it for that, with the state still partial.

**Cause.** Each piece counted as a mend, and each mend calls for two sweeps of pages.

**Fix.** A table that is still partial is swept only after 10 s with no mend. A whole one is swept at once.

**A wrong guess** was to wait while the ledger says that it is mending. It said no throughout, since its last searches had found nothing.

**Cost.** If some of the hole stays, tablets that go by pages get the mended values 10 s later.
