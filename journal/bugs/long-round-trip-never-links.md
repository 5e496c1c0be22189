# A tablet with a round trip of 1.2 s never linked
- State: fixed
- Kind: hang
- Case: `mesh/long-round-trip-never-links`
- Found by: an independent tester (a model)
- Test: `TestADistantPeerIsLinkedAtTheSecondDial` in `internal/host/udp`

A dial was given up after 1 s. The next had a new number, so every answer was to a dial that was over.

A path now times the answer to its last dial, even a late one, and the next dial spans two such round trips. Doubling the wait after each failure was rejected: a deaf
peer would then hold a slot for many seconds. The handshake takes two round trips, and its 3 s would have been the next limit, at 1.5 s. Each of the two now has 3 s.
That part has no test of its own. A round trip of over 3 s was [mended later](round-trip-of-over-three-seconds-never-links.md).

Cost: a distant peer links at its second dial. A peer that agrees on keys and then falls silent holds a slot for up to 6 s.
