# A recovered file is listed before its parts
- State: fixed
- Kind: wrong
- Case: names2/recovered-file-is-listed-before-its-parts
- Found by: an independent tester (a model)
- Test: `TestAManifestWaitsForPartsWhoseHolderLeftBetweenTheReadings`

A link broke during a branch's second reading. A new map was listed in place of a readable one, with few of its parts.

**Cause.** The branch's last blocks stayed in memory after the first reading, and were read across the gap once the rescuer's patience ran out.

**Fix.** The second reading starts by forgetting the blocks that follow a gap, and a manifest waits while parts before it are claimed and unread.
Those blocks are fetched again, and so are files behind a manifest that had to wait.
