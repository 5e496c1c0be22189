# `cot-in` published no positions behind nginx, and said nothing
- State: fixed
- Kind: hang
- Case: its test
- Found by: a tester (a model) of an earlier fix
- Test: `TestCursorsThatAProxyHoldsUpCountAsRefused`

**Cause.** The bridge holds a routine event until the post has given it a cursor. It asks in a request with no end, which nginx keeps. That looked like a post out of reach, for good. Alerts and chat passed, so the bridge seemed alive. 89f110f has it too.

**Fix.** Silence from a node whose status comes through a proxy counts as a refusal. The bridge then says so, and publishes without cursors.

**Cost.** The first positions are 5 s late. Behind such a proxy, an event that both sides of a split heard may come twice.
