# Spare that once stood in counts for nothing
- State: open
- Kind: loss
- Case: `disks2/spare-that-once-stood-in-counts-for-nothing`
- Found by: an independent tester (a model)
- Test: `test/open/disks2/spare-that-once-stood-in-counts-for-nothing.py`

**How it shows.** It takes several faults. The tester saw this: After one takeover and hand-back the spare is switched off. Tablets with a quota and free disk shed on the post's word alone. The post's disk dies: 5 of 12 segments (82,000 accepted updates) are on no disk. With no earlier takeover, none is lost.

**Cause.** As the tester read the code: ledger/replica_shed.go `hasSpare` drops every holder of any term in the line, stand-ins included. `roomy` does not make up for it, since no roll had been called while the spare was on.

It has no fix yet.
