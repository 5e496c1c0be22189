# `publish` delivered nothing through nginx
- State: fixed
- Kind: hang
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAStreamGetsThroughAProxyThatPassesOnOnlyWholeRequests`

**How it showed.** Through a plain `proxy_pass`, an order never reached an idle post. After a minute the command blamed the mesh. 89f110f has it too.

**Cause.** A stream is one request with no end, and nginx gathers a whole request before it passes on any.

**Fix.** If a stream has had no answer for 2 s, and the status comes with a header that only a proxy adds, the client says so and sends whole requests of up to 128 KB from then on. So it does if a proxy finds the request too large.
To end every slow request would need no such sign, but would stop pipelining on any site where an acceptance takes 2 s.

**Cost.** Behind such a proxy the first update is 2 s late, and one batch is open at a time. A proxy that gathers requests and adds neither `Server` nor `Via` is not found out.
