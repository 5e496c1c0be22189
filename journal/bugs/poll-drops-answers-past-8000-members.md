# A post of over 8,000 tablets took 30 s to start
- State: fixed
- Kind: promise
- Case: its test
- Found by: a simulation of a large site
- Test: `TestACallForTheNextWindowLeavesTheAnswersToTheLastOnTheirWay` in `internal/protocol/ledger/election`

**How it showed.** From cold, a post of 7,900 tablets first accepted at 3.3 s, and one of 10,000 at 30 s.

**Cause.** One call names 8,000 members, so a larger site is called a window at a time, each half a second. A relay forgot a window when it heard
the next call, and dropped the answers that were still on their way. Each round brought a few more, so the post kept waiting for the last.

**Fix.** A relay keeps a window, with its own way back, until the same members are called again. Windows have fixed places, so they never overlap.
A post of 10,000 now first accepts in its fourth second.
