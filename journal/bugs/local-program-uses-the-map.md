# Another local program can take the map's port and read its key, and off Android can send an SOS through the map
- State: open
- Kind: security
- Case: N116
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

An app that takes the map's port while the map is stopped can serve a page that reads the map's key; and off Android the map is unlocked by default, so any local program can acknowledge orders and send an SOS though the node has a token.

At 89f110f the evidence was in journal/android-networks.md; map.md.

It has no fix yet.
