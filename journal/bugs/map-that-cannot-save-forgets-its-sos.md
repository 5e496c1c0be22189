# A map that could not save called its SOS taken, and forgot it at a restart

- State: fixed
- Kind: loss
- Case: what was left of Q110
- Found by: a developer (a model), as what a fix left
- Test: `TestAMessageThatIsKeptNowhereIsNotCalledSent`

**How it showed.** A map's disk was full before it first ran. Its crew pressed SOS while the node was down, and the map restarted. The call never reached the post, and the page had no trace of it.

**Cause.** [Its ballast](full-disk-makes-the-map-forget-an-sos.md) helps only on a disk that works, and that once had room for it. The map answered the page as if it had saved the call, so the page dropped its draft.

**Fix.** A message is taken only once the map's disk or the node has it. Otherwise the page says NOT SAVED and keeps the draft, which can be sent again under the same key. The map still keeps trying, and the page says when it has gone out.

**What it cost.** That answer takes 5 s. After a restart of the map the crew must press Send again, since nothing on the tablet could keep the call.
