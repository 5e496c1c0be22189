# A tablet that was cut off called the state before its first gap exact
- State: fixed
- Kind: wrong
- Case: `state/cut-off-tablet-gives-an-old-state` and `history/cut-off-tablet-gives-an-old-state-as-exact`
- Found by: two independent testers (models)
- Test: `TestACutOffTabletReadsPastDamageAndSaysPartialUntilThatIsMended` in `internal/lab/sim`

**How it showed.** A tablet restarted out of reach with one bad sector. It printed a closed road as open and exited with 0, and denied having a file that was whole on its disk.

**Cause.** For a node that was cut off, `Keeper.Tell` lowered its goal to wherever reading had stopped, and a second table served to find such a place.

**Fix.** Both are gone. Once no node in reach has a packet, the table passes over it and is partial. If nothing follows it, the table stays as it is and only the answer is partial, so a map is not reset after each short outage. The simulator now fails any reader that is told `exact` short of what its node had.

**Cost.** Such a tablet takes about 8 s to answer, and `tidecast state` there needs `--skip-gaps`. That includes one that was cut off just after it heard of updates that it never got.
