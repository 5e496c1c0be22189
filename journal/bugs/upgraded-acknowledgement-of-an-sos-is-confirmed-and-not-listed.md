# After an upgrade, an earlier acknowledgement of an SOS is confirmed but not listed
- State: fixed
- Kind: wrong
- Case: `crews2/upgraded-acknowledgement-of-an-sos-is-confirmed-and-not-listed`
- Found by: an independent tester (a model)
- Test: `TestAnAcknowledgementThatNamesAReportByItsPlaceIsListed` in `internal/protocol/rollcall`

**How it shows.** It takes one ordinary fault. The tester saw this: an SOS with a subject is acknowledged under 89f110f. After the upgrade that is `confirmed`, but with the tablet off the post lists it as missing. With no subject it is listed. New with the upgrade: 89f110f alone never says `confirmed` here.

**Cause.** The converter names it by its place, while such a report is named by its rank. So it is saved under a name that no order has.

**Fix.** The post also reads the sheets under the name of the order's first place. That needs nothing from the tablet's log, which may have shed the order.
