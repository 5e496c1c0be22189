# An import into a small tablet may not fill a hole
- State: open
- Kind: promise
- Case: its test
- Found by: review
- Test: `TestAQuotaTrimsTabletsButNeverThePost` in `internal/host/stick`

A tablet keeps no more of a stick than its quota allows, and [says so](stick-on-a-small-tablet-fills-no-hole.md). It is stopped during the import, so it cannot ask which part the site lacks.

Take two runs in which the site loses different segments while the tablet is off. The tablet and the stick are the same in both, so it keeps the same segments, and in one of the runs those are the wrong ones.

**Why it is open.** A second reader did not find it shown that no fix is possible. An import into a running tablet could pass the packets on as it goes.
