# A bridge that heard a group's event late, or beside a cut-off post, published it again
- State: fixed
- Kind: wrong
- Case: `clients/later-hearer-doubles-group-events`, `clients/paused-cot-in-doubles-group-events`, `clients/cut-off-post-doubles-group-events`
- Found by: an independent tester (a model)
- Test: `TestAnUpdateStandsForOneEventThoughItWasPublishedBeforeThatWasHeard`, `TestWhatIsReadAfterAPauseIsWithheldWhateverLeaseWasHeld`, `TestAGroupsAlertThatWaitsLongAtThePostComesOnce` in `internal/api/bridge/cotin`

**How it showed.** One marker in six came twice if one network was 100 ms slower. Some did after a pause of 12 s, and after the post's links were cut for 7 s.

**Cause.** The bridge took the moment of reading a datagram for that of its sending, and a lease or a post's `accepting` from before then for the present.

**Fix.** It looks in the stream from its place six looks ago. After a gap between looks, no lease counts until it has looked again. While any offer waits at the post, it holds events for as long as a cut-off post can go on accepting.

**Wrong turns.** A post's `stale_s` stays 0 for those seconds, so waiting on that changed nothing. A place of 0 was first taken for no place.

**Cost.** A second bridge's own events can wait six seconds in place of three.
