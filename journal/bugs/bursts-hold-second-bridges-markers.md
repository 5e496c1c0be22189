# Bursts held up all that only the second `cot-in` had heard
- State: fixed
- Kind: hang
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestABacklogOfLaterEventsHoldsBackNoEarlierOne` in `internal/api/bridge/cotin`

**How it showed.** Both bridges heard 120 phones that reported together every 8 s. A marker that only the second had heard was not published in 60 s. No release had this.

**Cause.** Each burst had late copies, and [any of those began the wait of nine seconds again](short-cut-doubles-a-groups-backlog.md).

**Fix.** A late copy holds back only the events that were heard after it, or just before. The first bridge is past the others.

**Cost.** None.
