# Behind nginx, a large put over a slow line is tried again for ever
- State: open
- Kind: hang
- Case: `clients3/put-never-ends-behind-nginx-on-a-slow-line`
- Found by: an independent tester (a model)
- Test: `test/open/clients2/put-never-ends-behind-nginx-on-a-slow-line.py`

**How it shows.** It takes plain use. The tester saw this: `file put --patience 20s` of 4 MB over 2 Mbit/s to nginx was still running after 90 s and 23 MB, with one line said. Without nginx it ends.

**Cause.** client/files_put.go `putFile` counts `putSilence` while its own bytes are flowing, and nginx gathers the request first. `awaitOutage` never gives up while the post accepts.

**Mended in part.** A byte that is sent now counts as a sign of life (`TestAPutGoesOnWhileAProxyGathersItsBytes`), and the node asks nginx not to hold back its progress. The case still fails: the whole file crosses, and then no answer comes.
A guess, not traced, is that nginx stops passing on a request once its answer has begun. A rule was added to give up once an attempt has been silent for longer than the patience. It has no test, and it does not end this case, which still ran after 150 s. By reading, any line of progress resets it, even one that gains nothing.
