# A request that is repeated on the losing side of a branch brings back its older value
- State: open
- Kind: wrong
- Case: `splits/retry-on-the-losing-side-supersedes-a-newer-value`
- Found by: the recorded check, in one of five runs of seed 1002
- Test: `test/open/splits/retry-on-the-losing-side-supersedes-a-newer-value.py`

A spare is promoted beyond a split, and accepts "open". The post accepts "closed" 3 s later, and then a repeat of the first request under its key. After the heal "closed" is marked as superseded, and the state says "open".

**Cause.** `Repeats` in `ledger/repeat/later.go` takes the stranded copy of an update for its first. Here that is the retry, so "open" counts at a place behind "closed".

**Tried.** Taking the stranded copy's place only if its time is the earlier makes the script pass. But `TestAnEventThatBothSidesOfASplitHeardIsReadOnce` then reads an event twice, so it was not kept.
An event that both sides heard may need another rule than a keyed retry.
