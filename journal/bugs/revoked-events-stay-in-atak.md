# A revoked post's false positions stayed in ATAK for good
- State: fixed
- Kind: security
- Case: `bridges/revoked-events-stay-in-atak`
- Found by: an independent tester (a model)
- Test: `TestARevokedPostsEventsAreTakenBack` in `internal/api/bridge/cotout`, `TestThePictureIsTheSameInAnyOrderOfReading` in `internal/api/bridge/cotout`

A stolen spare moved a boat and placed a marker. After it was revoked, `cot-out` went on serving both, and sent none of the boat's true positions.

The bridge kept its picture across a branch, trusting the new term to outrank the old. A void term has the higher number, so it won for ever.

Each event now keeps the number of its update. At a void branch, all after the fork is dropped, each client is sent what undoes it, and the history is read again for what it had replaced.
An honest branch's events stay until the node has nothing left to recover, so that a true alert does not blink off and on.

The first version undid only what the thief had put on the map. A stricter model then showed a client that saw a false marker, and was away when the thief deleted it: dropping the delete left the marker there. A dropped removal is now its own undoing.

It costs one more reading of the history. What it served before its last start needed [a file](restart-leaves-a-thiefs-events-in-atak.md).
