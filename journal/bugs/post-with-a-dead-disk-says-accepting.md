# A post with a dead disk said that it was accepting
- State: fixed
- Kind: hang
- Case: `storage/post-with-a-dead-disk-says-accepting`
- Found by: an independent tester (a model)
- Test: `TestAnIdlePostSaysThatItsDiskHasDied` in `internal/protocol/ledger`

**How it showed.** After 60 s and 120 offers the state was `accepting`, with no disk trouble. Every offer got `unknown`.

**Cause.** Each offer failed on reading the index, before anything was written, and only failed writes counted as trouble.

**Fix.** An index that cannot be opened is rebuilt, which writes. Every node also reads its state files back each 10 s and saves them again if that fails, so even an idle post finds out. Failed saves of the facts now count as trouble too.

**Cost.** Two small reads every 10 s on each node.
