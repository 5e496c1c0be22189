# Behind nginx, a put that took over 10 s to upload was tried again for ever
- State: fixed
- Kind: hang
- Case: `clients3/put-never-ends-behind-nginx-on-a-slow-line`
- Found by: an independent tester (a model)
- Test: `TestAPutGoesOnWhileAProxyGathersItsBytes`

**How it showed.** A put of 4 MB over 2 Mbit/s had sent 23 MB after 90 s, and had not ended. 89f110f gave up with an error.

**Cause.** The client took 10 s with no answer for a dead post, though its own bytes were moving. A proxy that gathers a request lets no answer come until the end.

**Fix.** A byte that is sent counts as a sign of life. Since the last ones may lie in buffers, each silent attempt gives the next half as long again.
That alone was called a fix before the case had been run again, and the case still failed: nginx also held back the lines of progress. The node now asks it not to.

**Cost.** A put at a frozen post notices once its socket's buffer is full, and later if the attempt before was silent too.
