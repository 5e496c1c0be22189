# A spare that admitted its own term gave no sums, so a thief with the shared key and a changed program could swap what was not yet back
- State: fixed
- Kind: security
- Case: N93
- Found by: a developer (a model), while fixing a related bug
- Test: `TestASpareAdmitsNoOtherPacketsOfItsOwnTerm` in `internal/protocol/ledger`

**Cause.** When a site retires its shared key during a split, the spare admits its own void term unasked. That word had no sums, like [an earlier release's ruling](ruling-with-no-sums-admits-by-number.md).

**Fix.** It counts alone only for a term under the spare's own key, while that is good. Otherwise the spare follows it with a ruling that sums what is on its own shelf.

**Cost.** The spare checks that whole branch in one step. Whatever its shelf lacks waits for `republish`, and the post warns of it.
