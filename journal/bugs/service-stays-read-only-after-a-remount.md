# The service does not see that its card has been remounted writable
- State: fixed
- Kind: promise
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestTheNodeSeesACardThatIsMountedWritableAgain` and `TestTheNodeWaitsForACardOfItsOwn` in `test/packaged/units`

**How it showed.** The node's card is mounted read-only when the service starts, and is then remounted read-write. The node goes on relaying from memory, says `read-only file system`, and saves nothing until it restarts.
Started by hand, it recovers.

**Cause.** `ProtectSystem` and its like give the node a copy of each mount, and a remount does not change the copy's flags.

**Fix.** With `--exit-on-remount`, which the unit gives, the node compares its mount with its parent's every 2 s. It ends once the parent's is writable and differs, and systemd starts it again.
The unit has also lost `RequiresMountsFor` and its condition, since systemd never restarts a unit that either has stopped.

Under systemd 252, in a virtual machine with the card on a loop device:

| | the old unit | the new |
| --- | --- | --- |
| The card comes after its mount has timed out | Stays stopped | Starts |
| The mount goes, and comes back | Stays stopped | Runs on, and then restarts on the card |
| A read-only mount is made writable | Does not restart | Restarts in 2 s |

**Not chosen.** Without the sandbox the node would follow the machine's mounts, but it would also write to the folder beneath a lost card. `Upholds=` would mount a lost card again, but it logs a failure at each start on a machine that has none.

**Cost.** A service that is turned on with no key says so every 2 s, where it was skipped in silence.
