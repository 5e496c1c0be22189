# The model of authority and the code differ on an adoption that no heir has repeated
- State: fixed
- Kind: promise
- Case: its test
- Found by: review
- Test: `TestDrawnFactsInAnyOrderGiveWhatAModelDoes` in `internal/protocol/ledger/authority`

**How it showed.** The test that draws terms and revocations ran 152 seeds. Of the first 1,000, seed 354 failed. Seed 248 failed before a revoked key's word against its own term was ignored.

**Cause.** The model wants a term void although its heir never repeated the adoption. The code follows the manual, which says that such a word does not count. The draw stands for posts of earlier releases, but none of those
made adoptions.

**Fix.** A second reader judged the model wrong, and not the product. The model now has the manual's rule: once a term has an heir, its revoked key's adoption counts only if an heir has repeated it.
Model and code agree on seeds 0 to 29,999, with and without heirs that repeat. With the rule taken out of the code, seed 354 fails, so the model now guards the rule.

**A wrong turn.** The first version failed seed 4635. It did not count an heir's adoption as a repetition where the source was under the heir's own key. The code rightly does, since the heir has that word from another key. The seed is kept.

**Cost.** None to the product.
