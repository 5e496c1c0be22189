# The manual said that a stick ends a post's wait for a tablet
- State: fixed
- Kind: promise
- Case: `operator/import-does-not-end-the-wait-for-promote`
- Found by: an independent tester (a model)
- Test: `TestAPostSeededFromAStickStillDoubtsItsLog` in `internal/host/stick`

**How it showed.** A post that had lost its log waited for one tablet. One page offered a stick from that tablet in place of the tablet, and another said that the post would still wait. It did.

**Why the page was wrong.** Take two runs with the same stick. In one the tablet has had nothing since the export. In the other the post accepted more with it afterwards, and then lost its log. The post's disk, the stick and all that it hears are the same, and in the second
it must not resume. Only an answer to the present poll shows what a tablet holds now.

**Fix.** The page now says to import the stick and then promote. The case expects the old sentence, and so still fails.
