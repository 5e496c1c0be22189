# Stalls can bring a large site down to a trickle
- State: open
- Kind: promise
- Case: N110
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

Stalls can still ratchet a large site down to a trickle (N34): a link that sends under two frames in a stall cannot see it, crowds are left out, the ratchet itself is unchanged, and one of three runs got worse.

At 89f110f the evidence was in journal/six-thousand-real-processes.md.

It has no fix yet.
