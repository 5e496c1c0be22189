# A reader of history that had stopped kept the live stream out for 10 s
- State: fixed
- Kind: promise
- Case: `stopped-reader-holds-the-link`
- Found by: review
- Test: `TestAReaderThatHasStoppedGivesTheLinkBackAtOnce` in `internal/lab/sim`

`TestALiveReaderThatIsHeldUpIsToldSo` failed after the links' timing changed. On the code before, it failed on two seeds of six too. Blocks are fetched for 10 s for a reader that has stopped asking,
and they still went before the live stream. The test had passed only when the post happened to stall for those 10 s.

Such blocks now lose their priority after a second. On all six seeds the live reader is within 2 s of the stream 3 s later, and the post does not stall. No cost.
