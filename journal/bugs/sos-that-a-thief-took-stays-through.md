# An SOS that only a thief had accepted stayed at "Got through"
- State: fixed
- Kind: wrong
- Case: `sos-that-a-thief-took-stays-through`
- Found by: a tester (a model)
- Test: `TestAnSOSThatItsNodeTakesBackFromAThiefIsNotThrough`

**How it showed.** The node had learned of the revocation and was holding the call again, and the map did not say so.

**Cause.** The map never asked again about a message that had been accepted.

**Fix.** While any member is revoked, it looks for its accepted messages among those that wait at the node.

**What it cost.** One request every 2 s on such a site.
