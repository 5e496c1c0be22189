# At a spare with an old roster, `crew` changes the tablet that was replaced

- State: open
- Kind: wrong
- Case: `crew-at-a-spare-changes-the-replaced-tablet`
- Found by: a tester (a model)
- Test: `test/open/remains/crew-at-a-spare-changes-the-replaced-tablet.py`

**How it shows.** The command exited 0, and set a crew that was at work off duty. [An order to the same name](order-after-a-takeover-goes-to-the-replaced-tablet.md) is rightly refused there.

**Cause.** The command builds its own directory, and does not tell it that the roster lacks members.
