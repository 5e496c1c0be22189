# Under the load `max`, poor links lowered the target
- State: fixed
- Kind: wrong
- Case: `lab/flat-out-load-flatters-poor-links`, K40
- Found by: an independent tester (a model)
- Test: `TestPoorLinksDoNotFlatterTheShare` in `internal/lab/check`

**How it showed.** The worst tablet got 381 a second where the checker had found links for 715, and every promise was called kept.

**Cause.** `target` used the found cut only for a numbered load.

**Fix.** It is used for every load. Two tests that expected such a run to pass now expect it to fail.

**Cost.** Runs in which the nodes choose poor links now fail `rate`. That is a fault of the nodes, and has its own entries.
