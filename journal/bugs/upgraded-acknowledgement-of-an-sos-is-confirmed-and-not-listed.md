# After an upgrade, an earlier acknowledgement of an SOS is confirmed but not listed
- State: open
- Kind: wrong
- Case: `crews2/upgraded-acknowledgement-of-an-sos-is-confirmed-and-not-listed`
- Found by: an independent tester (a model)
- Test: `test/open/crews2/upgraded-acknowledgement-of-an-sos-is-confirmed-and-not-listed.py`

**How it shows.** It takes one ordinary fault. The tester saw this: an SOS with a subject is acknowledged under 89f110f. After the upgrade that is `confirmed`, but with the tablet off the post lists it as missing. With no subject it is listed. New with the upgrade: 89f110f alone never says `confirmed` here.

**Cause.** The converter names it by its place, while such a report is named by its rank. So it is saved under a name that no order has.

It has no fix yet.
