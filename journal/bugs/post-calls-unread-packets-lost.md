# A reader was told of a hole that the post had only failed to read
- State: fixed
- Kind: wrong
- Case: trial 4611686018434487957
- Found by: the campaign
- Test: `TestAReaderHearsOfAHoleOnlyOnceThePostHasLongFailedToReadIt` in `internal/protocol/ledger`, and that kept trial

**How it showed.** The post's reads failed for 10 s. Half a second after they worked again, a tablet's reader was told that the first 1,024 updates were gone.

**Cause.** The post signed that it lacked whatever it did not hold, though its disk had given only errors for those packets. Two such answers, 6 s apart, make a hole.

**Fix.** For a minute from the first search for such packets, the post signs nothing, so readers wait.

**Two tries that failed.** One minute served all packets, and began again with each new error. On a disk that kept losing what it had refetched, it never ended.

**Cost.** A reader waits a minute longer to hear of a sector that never reads again. After longer errors, a tablet can report the hole for up to 10 s after the post has its packets back.
