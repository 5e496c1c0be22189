# A broker's power cut repeated a long backlog with no mark
- State: fixed
- Kind: wrong
- Case: `brokers/broker-power-cut-repeats-a-backlog-unmarked`
- Found by: a tester (a model)
- Test: `TestNoRepeatIsUnmarkedHoweverFarTheBrokerGoesBack`

**How it showed.** The bridge took 40,000 readings, and the broker lost power before its next save. All came twice, unmarked.

**Cause.** Packet ids come round, so ids that went back by over half of them seemed to go forward.

**Fix.** A connection that does not resume at the bookmark is in doubt until its backlog has come. See [the design](../shown-to-be-new.md).

**What it cost.** In a session that has had over 65,535 readings, a gap at the start of a connection marks its backlog too.
