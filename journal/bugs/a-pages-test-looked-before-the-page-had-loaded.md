# A page's test looked before the page had a body
- State: fixed
- Kind: promise
- Case: its test, on a busy machine, seen once
- Found by: repeating each test that runs in real time
- Test: `TestALockedPageSaysSoAndRemembersItsLink` in `internal/api/livemap`

**Cause.** The browser library's wait for a page ended early. It does so if the page before changes its address just then, as the map does to drop its key. That this happened is inferred from the library's code.

**The fix.** Every test goes to a page with `Visit`, which also waits until the page says that it has loaded.
