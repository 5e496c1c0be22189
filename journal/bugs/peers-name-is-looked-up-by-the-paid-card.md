# Names were looked up by the card that the node must keep off
- State: fixed
- Kind: wrong
- Case: `outside/peers-name-is-looked-up-by-the-paid-card`
- Found by: a tester (a model)
- Test: `TestANameIsLookedUpOnlyByTheCardThatIsListenedOn`

**How it showed.** With its own card out, a node said that nothing left the machine, and sent about 900 bytes in 45 s to a name server by the paid card.

**Cause.** Lookups knew nothing of `--listen`.

**Fix.** Questions, multicast ones too, follow the rule for peers: they leave by the card that is listened on, unless the server is on the machine or on another card's own subnet. While that card is out, only the hosts file answers.

**What it cost.** A name server that only the other card's gateway reaches is no longer asked. A resolver on the machine itself, or Android's, still chooses its own way while the card is up.
