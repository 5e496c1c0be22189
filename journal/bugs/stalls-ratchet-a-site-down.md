# Stalls can bring a large site down to a trickle
- State: open
- Kind: promise
- Case: N110
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestStallsAreNotTakenForASharedChannelOnAQuietLink` in `internal/protocol/link` (skips while it shows)

Stalls can still ratchet a large site down to a trickle (N34): a link that sends under two frames in a stall cannot see it, crowds are left out, the ratchet itself is unchanged, and one of three runs got worse.

At 89f110f the evidence was in journal/six-thousand-real-processes.md.

**Cause.** It begins in the link and not in the governor. At 3 frames a second a stall often holds just one frame, which looks like a wait behind others' frames. The link then counts as shared, and the post trickles.

**Why it is open.** The test shows that first step only. No cure has been tried.
