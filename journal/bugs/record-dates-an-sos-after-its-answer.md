# The record dated an SOS by the end of a split, after its own answer
- State: fixed
- Kind: wrong
- Case: `shift/record-dates-an-sos-after-its-answer`
- Found by: a tester (a model)
- Test: `TestTheRecordDatesAReportByTheFirstPostThatAcceptedIt` in `internal/protocol/ledger`

**How it showed.** A post accepted an SOS and the dispatcher answered it. The sides met 20 s later, and the record had the call received then.

**Cause.** Its tablet sent it again at once, and the winning post took that for new. The branch's copy, which had the true time, came later and was dropped as a repeat.

**Fix.** The post logs such a copy with no number, and `read` gives the report its time. The index of an export lists the packets that have one, so a search stays quick.

**What it cost.** One more copy of each report that was sent again after a promotion. Live readers still get the later time, since the first is not known when they have the report.
