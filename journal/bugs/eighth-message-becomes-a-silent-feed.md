# A new message had no badge if it was the eighth of its kind, or a call stood
- State: fixed
- Kind: wrong
- Case: S14
- Found by: a tester (a model)
- Test: `TestOneMoreMessageOfASeriesIsNewAndComesFirst`, `TestALongSeriesIsFoldedWholeAndIsAFeedOnlyIfItComesFast`

**How it showed.** "Bridge 8 is out" folded itself and the seven before into one card at the list's end.

**Cause.** Eight texts that differed only in figures were a feed, however slowly they came. The count of calls took the place of the count of new messages.

**Fix.** Twenty are folded into a card that keeps them all, in its newest's place. It is a feed, with no badge, only if twenty came within ten minutes. The button gives both counts.

**What it cost.** A slow feed counts as one new message.
