# A tablet that passes a lone spare gets two branch notices, and an order three times

- State: open
- Kind: wrong
- Case: `remains/lone-spare-gives-a-passing-tablet-two-branches`
- Found by: a tester (a model)
- Test: `test/open/remains/lone-spare-gives-a-passing-tablet-two-branches.py`

**How it shows.** A replaced post was alone, and had renumbered its branch. A tablet left the working post, stayed beside that one for 30 s, and came back. Its reader had two notices, and one order three times. A plain `subscribe` would have stopped at the first.

**Cause.** A node holds out against a lone term for only 15 s (`holdsOut` in `ledger/terms_lone.go`), even if entering it takes marked updates out of its stream.

**What a cure needs.** Such a node could hold out until it hears a post that accepts. That has not been tried.

By reading, that cure breaks `eventual`. Each of the two holds accepted updates that the other is owed within 60 s, and only a shared term can number both. A longer wait would spare only the visits that are shorter than it.
