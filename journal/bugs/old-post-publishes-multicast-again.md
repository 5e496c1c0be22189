# Both posts' bridges published the multicast events that they heard
- State: fixed
- Kind: wrong
- Case: `clients/old-post-publishes-multicast-again`
- Found by: an independent tester (a model)
- Test: `TestAGroupsEventThatAnotherBridgeHasPublishedIsDroppedAndNoOther` in `internal/api/bridge/cotin`

**How it showed.** 20 of 20 markers came twice, and a cancelled alert stood again.

**Cause.** Nothing told one bridge of the other.

**Fix.** Each group has a lease. A bridge that has not held it since it heard an event looks for the event in the stream, and publishes it only if it has not appeared.

**Wrong turns.** At first only waiting events were looked for. Those offered in the half second after the post died still came twice.

**Cost.** A second bridge's own events wait three seconds, as do all for five seconds after a restart. Two posts that both accept in a split each publish theirs.
