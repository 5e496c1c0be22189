# A call went on sounding at the post after a reply
- State: fixed
- Kind: wrong
- Case: S5
- Found by: a tester (a model)
- Test: `TestAReplySilencesACallForGood`, `TestEveryKindOfCallRingsAgainAtThePostUntilItIsMarked`

**How it showed.** The panel said that the call was seen, and rang for it.

**Cause.** The Mark as seen button silenced its own alert. No other way of marking did.

**Fix.** At the post, the panel follows the picture's calls: one that has an answer is silent, whoever gave that and however.

**What it cost.** Nothing.
