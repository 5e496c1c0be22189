# Setting a book stopped a post that was fetching old history
- State: fixed
- Kind: hang
- Case: `posts/book-set-stops-a-post-that-is-mending`
- Found by: a tester (a model)
- Test: `TestAPostThatIsFetchingOldHistoryKeepsItsBook` in `internal/protocol/ledger`

**How it showed.** A post was fetching a damaged segment over links of 40 packets a second, and accepting. After `book set` it accepted nothing for minutes.

**Cause.** A poll waits for all that its voters can add to the log, and the post resigned without asking whether anything was missing.

**Fix.** It refuses the command while history is on its way, and looks again just before it resigns.

**What it cost.** The operator must try again later.
