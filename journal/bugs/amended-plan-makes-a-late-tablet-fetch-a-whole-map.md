# A late tablet fetched a whole map to read an amended plan
- State: fixed
- Kind: promise
- Case: `core1/amended-plan-makes-a-late-tablet-fetch-a-whole-map`
- Found by: an independent tester (a model)
- Test: `TestAReaderDoesNotGoThroughAllThatLiesBetweenTwoParts` in `internal/protocol/files`

**How it showed.** A plan of 60 KB had not come in 70 s on an idle link of 100.

**Cause.** A map of 40 MB lay between its old part and its new one, and [the reader went through it](file-changed-in-place-takes-minutes-to-read.md).

**Fix.** The same.

**Cost.** The same.
