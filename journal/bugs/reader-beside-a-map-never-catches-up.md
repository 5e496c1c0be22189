# On a tablet with a quota and a live reader, a reader of history can fall behind for good
- State: fixed
- Kind: promise
- Case: `record2/reader-beside-a-map-never-catches-up`
- Found by: an independent tester (a model)
- Test: `TestOnlyAReaderThatGivesWayAndIsSlowerThanTheStreamIsOutrun` in `internal/protocol/ledger/backlog`

**How it shows.** It takes one ordinary fault (a tablet with a quota returns, with a live reader and one in order). The tester saw this: with 300 offered on a link of 400, the reader began 26,146 behind, and was 38,900 behind after it had crossed that gap (2 of 2). With 450 on 600 and 70 MB it went from 35,000 to 121,000 behind in 330 s, while `history_missing` was 0. 89f110f passes the case. It fails the second setting too, where the gap is shed before it is read.

**Cause.** Live readers come first and leave it 7% of the link, so the log sheds what it has yet to read.

**Fix.** While a reader gives way to a live one and gains less than the stream does, the tablet sheds nothing ahead of it for its quota. In the case, the reader began 26,224 behind and was 360 behind after 207 s.

**Cost.** The tablet is over its quota until that reader has caught up or gone. A disk that is really full still sheds, and there the reader gains only while the stream takes under half of the link.
