# A spare that came back at the wrong moment could never take over
- State: fixed
- Kind: hang
- Case: `posts/spare-that-returns-is-never-an-heir-again`
- Found by: a tester (a model)
- Test: `TestASpareThatReturnsIsAnHeirAgainWheneverItDoes` in `internal/protocol/ledger`

**How it showed.** A spare was away for 17 s and back for 40 s. When the post died, nothing was accepted, though the post had called the spare current.

**Cause.** The chair dropped the spare from the rivals that it takes for saved, and added it to its list again before the shorter list was written. The list then matched the disk, so no save ended, and only the end of a save told the chair what was saved.

**Fix.** The post tells the chair at every review.

**What it cost.** Nothing.
