# A full disk kept `cot-in` from starting, even after it had room again
- State: fixed
- Kind: loss
- Case: `bridges/full-disk-stops-cot-in`, `bridges/half-made-spool-stops-bridge-for-good`
- Found by: an independent tester (a model)
- Test: `TestABridgeOnAFullDiskSendsWhatIsSavedAndWhatIsNew` in `internal/api/bridge`

**How it showed.** It exited at every start, with 20 saved events unsent. A database that was half made had the same effect on an empty disk.

**Cause.** Each start had to create a database.

**Fix.** A spool's file is made at its first write, and a failure there only leaves the messages in memory. An empty or short file is a spool like any other.

**Cost.** None measured.
