# Any member can interrupt any crowd's group frames, and is not named
- State: open
- Kind: security
- Case: N78
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

One key now serves every crowd, so any member can interrupt any crowd's group frames, not only its own, and a member that forges them is not named; on copies a crowd of 100 gets 9 updates a second in place of about 800, and the post follows it.

At 89f110f the evidence was in 8b37a4b7, 21ce8842; design/overhearing.md, "Keys and forgers".

It has no fix yet.
