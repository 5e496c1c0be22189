# Outside the Android app, another local program can read an unlocked map, or serve a page in a stopped map's place and take its key
- State: open
- Kind: security
- Case: N116
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAProgramThatServesThePageInAStoppedMapsPlaceGetsNoKey`, which skips while it shows, and for the part that is fixed `TestAProgramThatTakesAStoppedMapsPortGetsNoKey`, in `internal/api/livemap`

**How it shows.** Another user's program listens on the port while the map is stopped. If the page is loaded just then, that program's script can read the key that the browser has kept. And unless the map has `--lock`, any local program can read it, though its node has a token.

**Cause.** A browser cannot tell who answers on a loopback port, and the key must outlast a restart, or the crew would be locked out by each.

**Mended so far.** A page that was open went on sending its key to such a program. It now sends only a pass, made from the key and a number that is new at each start of the map. That costs one more request after each start.
[The Android app holds the port](android-app-takes-the-nodes-port.md). Elsewhere, a map whose node has a token no longer sends or acknowledges for a caller with no key (`TestAMapLendsItsNodesTokenToNoOtherProgram`). At first that covered only POST, and a tester replaced the base map with a PUT. It costs such a crew one step at the upgrade, and the page says so before an SOS is needed (`TestAPageThatCannotSendSaysSoBeforeItIsNeeded`).

**Weighed, and not built.** A socket unit would have systemd hold the port, but an open page would then start a map that the operator had stopped. Locking reads by default would hide orders from a spare's crew, which [was a bug](spare-listed-for-alerts-has-no-map.md).
