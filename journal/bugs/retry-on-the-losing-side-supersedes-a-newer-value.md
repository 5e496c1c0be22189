# A request that is repeated on the losing side of a branch brings back its older value
- State: fixed
- Kind: wrong
- Case: `splits/retry-on-the-losing-side-supersedes-a-newer-value`
- Found by: the recorded check, in one of five runs of seed 1002
- Test: `TestARetryOnTheLosingSideSupersedesNothing`

**How it showed.** A spare is promoted beyond a split, and accepts "open". The post accepts "closed" 3 s later, and then a repeat of the first request under its key. After the heal "closed" was marked as superseded, and the state said "open".

**Cause.** The post took the stranded copy of an update for its first. Here that is the retry, so "open" counted at a place behind "closed".

**Fix.** To follow either copy shows that an update is the later. To precede one shows nothing, since that may be the retry, so the earlier copy's time decides.
An event that both sides heard was sent once, so its stranded copy still orders both ways. A first attempt treated the two alike, and read an event twice.

**Cost.** None.
