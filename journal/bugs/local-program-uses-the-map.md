# Outside the Android app, another local program can read an unlocked map, or take a stopped map's port and be sent its key
- State: open
- Kind: security
- Case: N116
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAProgramThatTakesAStoppedMapsPortGetsNoKey`

**How it shows.** A page that is open goes on sending its key while the map is stopped. Another user's program that listens on the port then has a key that stays good. And unless the map has `--lock`, any local program can read it, though its node has a token.

**Cause.** A browser cannot tell who answers on a loopback port, and the key must outlast a restart, or the crew would be locked out by each.

**Mended so far.** [The Android app holds the port](android-app-takes-the-nodes-port.md). Elsewhere, a map whose node has a token no longer sends or acknowledges for a caller with no key (`TestAMapLendsItsNodesTokenToNoOtherProgram`). At first that covered only POST, and a tester replaced the base map with a PUT. It costs such a crew one step at the upgrade, and the page says so before an SOS is needed (`TestAPageThatCannotSendSaysSoBeforeItIsNeeded`).

**Weighed, and not built.** A socket unit would have systemd hold the port, but an open page would then start a map that the operator had stopped. Locking reads by default would hide orders from a spare's crew, which [was a bug](spare-listed-for-alerts-has-no-map.md).
