# A test of the map waited for a count that does not last
- State: fixed
- Kind: promise
- Case: its test, which failed in one of five runs on a busy machine
- Found by: review
- Test: `TestALongHistoryIsReadBehindTheLiveStream`

The test wants the page to say that 19,999 updates are still to be read. But its node held 99 of those, and the map rightly finds them in time. A browser that was slow to start saw 19,937.

The node now holds only the newest update, so the count stands until the test moves on. It expects the same words as before. With the browser held back for 45 s, the old form fails and the new one passes.
