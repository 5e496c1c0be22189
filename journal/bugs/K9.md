# A branch that became the stream again was copied back unchecked
- State: fixed
- Kind: wrong
- Case: K9
- Found by: review
- Test: `TestOnlySignedPacketsGoBackFromTheShelfToTheLog` in `internal/protocol/ledger/rescue`

**How it showed.** It never did on a real node. A packet with wrong bytes under a right checksum would have gone from the shelf to the log, and so to readers, who check no signature.

**Cause.** The shelf was trusted, though it mended packets by their checksums alone.

**Fix.** Only batches that verify go back. The rest is a gap, and is fetched.

**Cost.** The signatures are checked once more.
