# A tablet that had never run was listed as having received an order
- State: fixed
- Kind: wrong
- Case: `crews4/tablet-that-never-ran-is-listed-as-received`
- Found by: an independent tester (a model)
- Test: `TestAReceiptCountsForNoOtherMemberWithItsNumber` in `internal/protocol/rollcall`

**How it showed.** Two copies of `site` gave one number to two boats. One received an order, and the other was listed for it. No release had this.

**Cause.** A sheet has the sum of its members' keys, which was checked only if all of them were on the list. The post is on every sheet of receipts, and never on its own list. Nor is a revoked member.

**Fix.** The sum is checked against every member whose key the post knows.

**Cost.** A sheet that fails counts for none of its members, so those must answer again.

**Not covered.** A sheet cannot be checked while it counts a member that is newer than the post's roster and has not answered.
