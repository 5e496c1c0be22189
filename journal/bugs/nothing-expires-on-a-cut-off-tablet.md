# Nothing expires from the state of a tablet that is cut off

- State: open
- Kind: wrong
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: `test/open/remains/nothing-expires-on-a-cut-off-tablet.py`

**How it shows.** Half a minute after a reading had expired, `tidecast state` on such a tablet printed it, said nothing, and exited 0.

**Cause.** Values expire by the post's time, which comes with the stream.
