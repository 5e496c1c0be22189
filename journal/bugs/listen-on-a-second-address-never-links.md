# Nodes that listened on a card's second address never linked
- State: fixed
- Kind: hang
- Case: `runbook/listen-on-a-second-address-never-links`
- Found by: an independent tester (a model)
- Test: `TestNodesThatListenOnTheirSecondAddressesFindEachOther` in `test/system/paths`

**How it showed.** Three machines on one switch had no link after 40 s, and no trouble was shown.

**Cause.** A route that names a card and no source overrides the bound address, and Linux takes the card's first. Answers then found no socket.

**Fix.** Every datagram of a bound socket passes through `home.steer`, which gives it that address.
