# `--listen` did not keep a node off the satellite
- State: fixed
- Kind: promise
- Case: `runbook/listen-does-not-keep-off-the-satellite`
- Found by: an independent tester (a model)
- Test: `TestANodeKeepsToTheCardThatItListensOn` in `test/system/paths`

**How it showed.** A tablet that listened on its Wi-Fi address got the whole stream by its satellite card.

**Cause.** Binding sets the source, and the routing table still chooses the card.

**Fix.** What needs a gateway leaves by the card that has the bound address. The cards are now watched even with no discovery.

Binding the socket to the card would have cut off peers on the machine's other wires, which an older test reaches.

**Cost.** A node with `--listen` no longer uses a gateway on another card.
