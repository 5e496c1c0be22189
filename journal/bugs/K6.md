# The manual said that a damaged witness goes on giving receipts
- State: fixed
- Kind: promise
- Case: K6
- Found by: review
- Test: `TestAWitnessVouchesForNothingUnacceptedThatItHasLost` in `internal/protocol/ledger`

**How it showed.** It did not show. The fear was an update accepted on fewer than three good disks.

**Cause.** The page was wrong. A receipt counts from the start of the live run, which never passes the mark, and stops at the first packet that is not synced. So it stops at any damage that has been found in what is not yet marked.

**Fix.** The page is corrected, and a test holds the code to it. The test fails if a receipt counts to the end of the log.
