# On a slow card, `subscribe` took the node for frozen and asked again for ever
- State: fixed
- Kind: hang
- Case: `clients/subscribe-never-starts-on-a-slow-card`
- Found by: an independent tester (a model)
- Test: `TestHeadersAndRefusalsDoNotWaitForTheDisk` in `internal/api/httpapi`

With 30 ms a read, and photos that were sent side by side, `subscribe` printed nothing in 90 s. The headers waited for the first batch, and the client gives up on headers after 5 s.
A request that had gone still took its turn, so the queue only grew.

The headers now wait 2 s at most, and a reader leaves every queue when its context ends.

Sending the headers first is not enough. A framed stream has no way to give a refusal but the status of the next request, and finding a hole can be as slow as reading a photo. The client would have
reconnected for ever, and never been told. So the server keeps a refusal that came too late for 5 s, and gives it once to the next request from that place.

The first attempt put a 2 s deadline on the read. That cannot end a turn that has begun, and the first turn has a search of some twenty reads. The read now runs beside the wait.

Cost: on such a card a refusal can take two requests.
