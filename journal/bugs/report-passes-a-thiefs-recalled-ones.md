# A report passes earlier ones that a thief had accepted, with no mark

- State: open
- Kind: wrong
- Case: campaign seed 77154
- Found by: the campaign
- Test: `test/open/links/report-passes-a-thiefs-recalled-ones.py`

**How it shows.** A tablet handed a report over just before word of the revocation reached it. The post numbered it among the earlier ones, which the tablet was sending again. That breaks `reports`. The seventh release passes this trial, by its timing.

**Cause.** By reading, a recall does not take back a parcel that is already on its way, and the gate lets one recovered report vouch for all before it. That has not been confirmed.
