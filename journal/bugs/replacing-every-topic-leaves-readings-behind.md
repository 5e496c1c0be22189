# An MQTT bridge whose topics are all replaced leaves the readings that waited on the old ones
- State: open
- Kind: loss
- Case: W77
- Found by: a reader (a model) of the manual's warnings
- Test: `TestBridgesWithNoTopicInCommonLeaveEachOthersSessionsAlone` in `test/system/bridges`, which pins it

**How it shows.** The bridge opens a new session. The broker keeps the old one's readings for seven days, and they come if the old topics are given again by then. The mesh had accepted none of them.

**Cause.** A bridge finds its former sessions by the topics that they share with it. With none in common, it cannot tell its own old session from that of a second bridge which is stopped.

**Not tried.** It could name each such session that nobody is reading, and ask which it is.
