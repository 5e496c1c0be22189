# A read error at a start made a tablet forget how much was accepted
- State: fixed
- Kind: promise
- Case: `disks/read-error-at-start-forgets-the-delivered-prefix`
- Found by: an independent tester (a model)
- Test: `TestAMarkOutlivesAReadErrorAtTheStart` in `internal/protocol/ledger`

A tablet out of reach could not read `ledger.state` while it started. It then delivered none of its 500 updates, even after another restart, and showed no `disk_trouble`.

**Cause.** The file was moved aside, and nothing read it again. It had the only mark.

**Fix.** Each start reads the marks in the files that were moved aside, and judges them as it would a neighbour's. While one cannot be read, the node says so in `disk_trouble`
and tries again every 10 seconds. Nothing else is taken from such a file, since only the mark proves itself.

**Cost.** One more read of a small file at each start.
