# A cut-off tablet gave a short backlog of old orders as new
- State: fixed
- Kind: wrong
- Case: `record/latest-gives-old-orders-after-a-short-backlog`
- Found by: an independent tester (a model)
- Test: `TestAReaderOfTheLatestIsPlacedByThePostsFirstStamp` in `internal/host/overview`

**How it showed.** A reader asked for the latest on a cut-off tablet, and then got 50 orders from 20 s before it had asked.

**Cause.** A return counted only if the mark leapt by over 64 packets.

**Fix.** The reader is placed at the post's head as of the first stamp that the node hears after its break. A first stamp that later ones leap past was a neighbour's old one, and is replaced.

**Wrong turns.** Using the head alone skips what a restarted post accepts in its first moments, before its first stamp has crossed the mesh. So stamps of a term's first 2 s say that all of it is new.

**Cost.** What is published while the tablet is still cut off is passed over, as the manual says.
