# A tablet stayed over its quota after a split
- State: fixed
- Kind: promise
- Case: `core/quota-is-exceeded-after-a-split`
- Found by: an independent tester (a model)
- Test: `TestAQuotaCountsBranchesAndTheirProvenCopiesOnALargeDisk` in `internal/protocol/ledger`

**How it showed.** With `--quota 40MB` a tablet ended at 73 MB for good, and with 100MB at 130, after a peak of about 250.

**Cause.** The least room for recovered copies was a share of the disk, 200 MB on a large one, whatever the quota. And a branch that was still to come back did not count at all.

**Fix.** A quota now acts as a disk of that size does. The log sheds for every file on the shelf, and recovered copies are sure of a twentieth of the quota. The case ends at 40 and 89 MB.

**Cost.** A tablet with a small quota lets go of [a large recovered copy](full-tablets-lose-what-a-thief-recovered.md) that it used to keep. A branch is never deleted before it is back, and two segments always stay,
so the peaks were still 92 and 149 MB.
