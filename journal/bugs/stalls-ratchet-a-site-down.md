# Stalls can bring a large site down to a trickle
- State: open
- Kind: promise
- Case: N110
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestStallsAreNotTakenForASharedChannelOnAQuietLink` in `internal/protocol/link` (skips while it shows)

Stalls can still ratchet a large site down to a trickle (N34): a link that sends under two frames in a stall cannot see it, crowds are left out, the ratchet itself is unchanged, and one of three runs got worse.

At 89f110f the evidence was in journal/six-thousand-real-processes.md.

**Cause.** It begins in the link and not in the governor. At 3 frames a second a stall often holds just one frame, which looks like a wait behind others' frames. The link then counts as shared, and the post trickles.

**Why it is open.** The test shows that first step only.

**Tried, and undone.** A stall holds a frame for whatever is left of it, and a full queue holds each for about as long. So in [a patch](../lost/stalls-whose-waits-differ.patch), a link that sends under 40 frames a second
counts no first sign whose least wait is under half of its longest. The test then passes. Of 100 new seeds at each of 1, 3, 8 and 15 frames a second, 0, 0, 1 and 2 looked shared, from 0, 3, 8 and 23.
That is no cure, and it reaches into cells too: `TestAPoserForgesNoHistory` failed with it, which was not traced.
