# A spare that had once stood in no longer counted as room for a second copy
- State: fixed
- Kind: loss
- Case: `disks2/spare-that-once-stood-in-counts-for-nothing`
- Found by: an independent tester (a model)
- Test: `TestASpareThatOnceStoodInStillCountsAsRoom` in `internal/protocol/ledger`

**How it showed.** After a takeover and a hand-back the spare was switched off. Tablets shed on the post's word alone, and 5 of 12 segments were lost with the post's disk.

**Cause.** Every holder of an earlier term was taken for a post that had been replaced, stand-ins too.

**Fix.** A stand-in is left out of the spares only while it leads.

**Cost.** Tablets wait for such a spare as for any other, until it is revoked. A promoted spare that was later replaced still counts only once it answers a roll.
