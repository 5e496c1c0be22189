# A tablet's reports changed order after a branch

- State: fixed
- Kind: wrong
- Case: none
- Found by: the campaign's seed 100005378, one of 4,500 new ones
- Test: `TestAReportThatCountsOnAnotherHistoryWaitsForItsSender` in `internal/protocol/uplink`

Node 5's reports 13 to 22 came after its 23. It had seen them accepted, so 23 named no forerunner. That piece waited at a relay, and reached a post whose history lacked the ten.
On real nodes, pieces from before a tablet was emptied likewise waited at relays, and came after its newer reports.

Both have one cause: a piece outlives what its sender knew. It now says what that was, and the post checks that it still holds. [The design](../../docs/design/reports.md#order) has the rule.
It costs 21 bytes a piece, and one round trip for a tablet's first routine report after a restart. A sender also put stranded reports back in the order in which it had heard of their acceptance, and now goes by the order of sending.

Not built:

- **Always name the forerunner.** One that is in a hole of the post's log would block its lane for good.
- **Order a tablet's runs by its clock, or by a count on its disk.** An emptied tablet may have lost both.
- **Mark a report that is sent again as recovered.** The post would have only a tablet's word for its origin.
