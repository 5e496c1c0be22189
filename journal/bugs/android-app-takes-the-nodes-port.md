# On Android, an app that takes the node's port first is sent its token
- State: open
- Kind: security
- Case: N53
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: no test yet

On Android any app that binds port 7380 or 7390 first stops the node or the map, and is sent the node's token, with which it can later acknowledge orders and send reports as that crew. No argument is given. Fix: a Unix socket in the app's own folder, or a port that the node reports, or a new token at each start.

At 89f110f the evidence was in android.md.

It has no fix yet.
