# Two nodes with a round trip of over 3 s never linked
- State: fixed
- Kind: hang
- Case: `mesh/long-round-trip-never-links`, with a longer delay
- Found by: review
- Test: `TestBothEndsOfALongLineKnowItsRoundTrip`, `TestTheSizeOfALongLineIsFound`, `TestARoundTripOfOverThreeSecondsIsLinked`

**How it showed.** [An earlier fix](long-round-trip-never-links.md) stopped at 3 s.

**Cause.** Each step of the handshake had 3 s. A path timed only the answer to its last dial, and the node had dialled again by then. Probes of a path's size were given up after 0.9 s too, so a narrow, far path was never found to be narrow.

**Fix.** A path has one round trip, and all three waits follow it. The dialler times the answer to any recent dial. The other end reads it from the dial, which names the last greeting that its sender had heard. So a deaf peer is given no longer than before.

A program's own radio tells no round trip. There the handshake has twice as long after a failure, if no other peer could use the slot.

Real nodes link and deliver at 3.5 and 4.8 s. A dial that names a greeting over 6 s old is still refused, as a guard against replays, so the limit is now a round trip of about 6 s.

**What it cost.** The wire is unchanged, but both ends need the change. A link that long can take 30 s to form.
