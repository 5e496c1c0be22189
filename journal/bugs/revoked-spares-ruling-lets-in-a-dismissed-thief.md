# A revoked spare's ruling let in a dismissed thief
- State: fixed
- Kind: security
- Case: `operator/revoked-spares-ruling-lets-in-a-dismissed-thief`
- Found by: an independent tester (a model)
- Test: `TestWhatAnHonestPostRecoversOnAThiefsRulingStaysOut` and `TestATermOutlastsTheSpareOnWhoseRulingItRests` in `internal/protocol/ledger`

**How it showed.** A thief's 10 updates were dismissed. A second spare was revoked, and its thief ran `republish` for the first among tablets that had not heard. The crew's honest post there recovered them, and after the heal every node delivered them.

**Cause.** A post signed no adoption for updates that a ruling admitted. So nothing recorded that its term rested on the ruling.

**Fix.** It now signs a *reliance* first, which names the ruling and its signer. The term is void if that ruling falls. A revocation keeps its member's overruled rulings to publish as well as the latest, since a term may rest on one.

**What would not do.** To void a term unless some standing ruling admits as much would depend on the order of the facts. A node that heard the reliance before the ruling would leave an honest term.

**Cost.** One fact of a new kind, when `republish` is run at a spare or outlasts its post. If that member is later revoked through a node that has not heard of its ruling, the term is undone, and its own updates come back as recovered.
