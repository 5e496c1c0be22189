# A tablet fetches history over its slow link while its neighbour already has it
- State: fixed
- Kind: promise
- Case: its test
- Found by: a developer (a model), with [drawn returns](../what-the-governor-may-believe.md)
- Test: `TestAHolderThatIsItselfCatchingUpIsFoundAgain` in `internal/protocol/ledger/fetch`

**How it showed.** In a crew that came back together, one tablet got 50 packets/s for 15 s at a time, and 430 in between. Its backlog was late, which broke `admission` or `rate`.

**Cause.** A lane leads only to what its holder had at the search. Searches that found no new path slowed to one in 16 s.

**Fix.** While a lane has run out, the node searches each second.

**Cost.** More searches, within the old limit of 64 in 16 s.
