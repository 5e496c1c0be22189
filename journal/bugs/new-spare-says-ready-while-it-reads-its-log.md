# A new spare said that it could take over while it was still reading its log
- State: fixed
- Kind: wrong
- Case: `core/new-spare-says-ready-while-it-reads-its-log`
- Found by: a tester (a model)
- Test: `TestANewSpareIsNotReadyWhileItReadsItsLog` in `internal/protocol/ledger`

**How it showed.** With 2,100,000 packets it took 15 s to take over, and meanwhile blamed its stream or its disk.

**Cause.** Its status left out the index of keys, which a takeover needs and a tablet does not keep. It also rested between steps of that reading when the post was gone.

**Fix.** The status says that it is still reading its log, and it stops resting when it hears no post.

**What it cost.** Nothing. It must still read the log once.
