# The service does not see that its card has been remounted writable
- State: open
- Kind: promise
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestTheNodeSeesACardThatIsMountedWritableAgain` in `test/units`

**How it shows.** The node's card is mounted read-only when the service starts, and is then remounted read-write. The node goes on relaying from memory, says `read-only file system`, and saves nothing until it restarts.
Started by hand, it recovers.

**Cause.** `ProtectSystem` and its like give the node a copy of each mount, and a remount does not change the copy's flags.

**Why it is open.** Taking those settings out would mend it. But they keep a program that listens to the radio away from the rest of the machine, and I judged their loss the worse fault. The node could instead
compare its mount's flags with its file system's, and exit for systemd to restart it. That is not built.
