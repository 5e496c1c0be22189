# A piped line that was run again with another expiry was published twice
- State: fixed
- Kind: wrong
- Case: `programs/rerun-with-another-expiry-publishes-twice`
- Found by: a tester (a model)
- Test: `TestARerunIsKnownByItsMeaning`

**How it showed.** The command said falsely that the first had been unfinished, and "open" replaced a later "closed".

**Cause.** Any refused line that began with the logged one was taken for its completion, even an equal one.

**Fix.** The logged line must be shorter. Otherwise the refusal stands.

**What it cost.** Nothing.
