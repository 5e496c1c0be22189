# An emergency waited behind its unit's withheld position for as long as an overload lasted
- State: fixed
- Kind: hang
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAnAlertPassesItsUnitsWithheldPositionAndNoOther` in `internal/api/bridge/cotin`

**How it showed.** A tracker that only the spare's `cot-in` heard sent a position, and then an emergency with the same uid. In an overload that was not published in 50 s.

**Cause.** A uid's events keep their order, and a second bridge lets no routine event go while the post has updates waiting.

**Fix.** An urgent event first took those before it along, which doubled them. It now [passes them](../named-alerts.md).

**Cost.** None.
