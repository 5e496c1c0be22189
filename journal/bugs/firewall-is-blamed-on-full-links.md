# A firewall was blamed on full links
- State: fixed
- Kind: wrong
- Case: radio/firewall-is-blamed-on-full-links
- Found by: a tester (a model)
- Test: `TestANodeThatIsAnsweredAndGetsNoLinkSaysSo`

A post's firewall let no UDP in. The tablet heard its greetings, and said that other nodes answer and that their links were in use.

A node with no free link and one that hears nothing look the same from here. The line now says only that they are heard, and names both causes. The manual says how to tell them apart. It cost nothing.
