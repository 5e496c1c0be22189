# A reader that watches the state of a tablet that is cut off hears of no expiry

- State: open
- Kind: wrong
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: `test/open/remains/nothing-expires-on-a-cut-off-tablet.py`. The part that is fixed has `TestWhatHasExpiredLeavesTheStateOfATabletThatIsCutOff`

**How it shows.** Half a minute after a reading had expired, `tidecast state --watch` on such a tablet had not said so.

**Cause.** Values expire by the post's time, which comes with the stream.

**Mended for a single reading.** With no post in touch, `state` and `GET /v1/state` leave out what has expired by the post's last time plus what the tablet's steady clock has counted since. That is never early. It is late by any time for which the tablet was off.

**What is left.** A watcher would need a removal that no packet backs, and the value again if the post's clock proves to have been put back.
