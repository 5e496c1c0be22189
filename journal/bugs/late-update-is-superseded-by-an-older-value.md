# An update that a feed had left out is superseded by an older value when it comes
- State: open
- Kind: wrong
- Case: `names2/late-update-is-superseded-by-an-older-value`
- Found by: an independent tester (a model)
- Test: `test/open/names2/late-update-is-superseded-by-an-older-value.py`

**How it shows.** It takes plain use. The tester saw this: a stream's left-out update "closed" is accepted, but marked superseded by an "open" from before that publisher's first update. The state stays "open" (3 of 3). New: 89f110f refuses it honestly.

**Cause.** It has no origin, and that is taken for a place before all others.

It has no fix yet.
