# On Android, an app that takes the node's port first is sent its token
- State: fixed
- Kind: security
- Case: N53
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAnAppThatHasThePortsGetsNothingAndStopsNothing`, `TestAPortIsNeverFreeWhileItsKeyIsGood`

**How it showed.** An app that listened on port 7380 or 7390 first stopped the node or the map, and was sent the node's token every half second. The token came from the tablet's key, so it was good for ever.

**Cause.** A secret went to whoever had a port, and outlived the hold on that port.

**Fix.** A token is good only while its ports are held. The keeper draws one at each start, binds both ports before anything is sent, and hands the listeners to its programs. If a port is taken, it uses a free one. When the keeper dies, the shell closes the page.

| option | against it |
| --- | --- |
| Unix sockets in the app's folder | A WebView cannot call one, and every client would need a second kind of address. |
| A port that each program reports | It is free while its program restarts, and the others go on sending to it. |
| A new token whenever a program stops | A crash of the map would restart the node, and the old token is good until the keeper has noticed. |

**Cost.** About 100 lines. The page loads again when the keeper restarts. It was tested on Linux under the shell's core, and the change to the screen has only been compiled.
