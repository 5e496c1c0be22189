# A report of no fix replaced a unit's last known place
- State: fixed
- Kind: loss
- Case: `clients/no-fix-replaces-last-known-place`
- Found by: an independent tester (a model)
- Test: `TestAReportOfNoFixDoesNotReplaceTheLastKnownPlace` in `internal/api/bridge`

**How it showed.** After an outage the map had the boat 33 km from where it had last been.

**Cause.** 0, 0 counted as a newer position.

**Fix.** It replaces only another such report.

**Cost.** None measured.
