# Stand in sets the time back
- State: open
- Kind: wrong
- Case: `disks2/stand-in-sets-the-time-back`
- Found by: an independent tester (a model)
- Test: `test/open/disks2/stand-in-sets-the-time-back.py`

**How it shows.** It takes several faults. The tester saw this: With all clocks right, an update waits 80 s for its tablets; 12 s later the post dies. The stand-in dates a closure 81 s back, and with `--expires 75s` it is gone from all four states 10 to 14 s after it was sent. The error is as long as the outage. No other update came between the late one and the post's death.

**Cause.** As the tester read the code: ledger/replica_clock.go `FollowClock` takes the newest packet's time for the time at which it was *marked*. `streamTime` then prefers that to a right clock.

It has no fix yet.
