# On a tablet with a quota and a live reader, a reader of history can fall behind for good
- State: open
- Kind: promise
- Case: `record2/reader-beside-a-map-never-catches-up`
- Found by: an independent tester (a model)
- Test: `test/open/record2/reader-beside-a-map-never-catches-up.py`

**How it shows.** It takes one ordinary fault (a tablet with a quota returns, with a live reader and one in order). The tester saw this: with 300 offered on a link of 400, the reader began 26,146 behind, and was 38,900 behind after it had crossed that gap (2 of 2). With 450 on 600 and 70 MB it went from 35,000 to 121,000 behind in 330 s, while `history_missing` was 0. 89f110f passes the case. It fails the second setting too, where the gap is shed before it is read.

**Cause.** Live readers come first and leave it 7% of the link, so the log sheds what it has yet to read.

It has no fix yet.
