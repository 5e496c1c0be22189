# A clean stop cut off a request with no key, which was sent twice
- State: fixed
- Kind: wrong
- Case: `clients/curl-retry-twice-after-a-stop`
- Found by: an independent tester (a model)
- Test: `TestAKeylessRequestThatIsTakenIsAnsweredInTimeAndAtAStop` in `internal/api/httpapi`

**How it showed.** A restart of the post behind nginx put 320 to 405 lines in the stream twice.

**Cause.** `Serve` closed every connection at once, and nginx turned that into 502.

**Fix.** A stop first ends each request's context, so that each is answered, and waits up to 2 s for the answers to leave.

After a crash the node says nothing, and the proxy's 502 cannot be told from one for a request that never arrived. Only a key helps there, and the manual says so.

**Cost.** A stop takes up to 2 s longer while a client is still sending.
