# The model of authority and the code differ on an adoption that no heir has repeated
- State: open
- Kind: promise
- Case: its test
- Found by: review
- Test: `TestTheModelAgreesOnTheSeedsThatOnceFailed` in `internal/protocol/ledger/authority`

**How it shows.** The test that draws terms and revocations runs 152 seeds. Of the first 1,000, seed 354 fails. Seed 248 failed before a revoked key's word against its own term was ignored.

**Cause.** The model wants a term void although its heir never repeated the adoption. The code follows the manual, which says that such a word does not count. The draw stands for posts of earlier releases, but none of those
made adoptions.

**Why it is open.** A second reader judges the model wrong, and not the product. Nobody has yet written the rule into the model.
