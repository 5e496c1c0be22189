# A reader never turned from a proxy whose node was down
- State: fixed
- Kind: hang
- Case: api/subscribe-never-turns-to-the-spare
- Found by: a tester (a model)
- Test: `TestAReaderTurnsFromAProxyWhoseNodeIsDown`

Behind nginx, `subscribe --node POST,SPARE` printed nothing once the post had died. It turned to the next address only if the connection failed, and not at a 502.

It now turns after every failure that is not a node's own refusal. It cost nothing. See [which failures are final](../which-failures-are-final.md).
