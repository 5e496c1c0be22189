# Two pages disagreed on whom a starting post waits for
- State: fixed
- Kind: promise
- Case: X8
- Found by: review
- Test: `TestWhenAPostOpensItsTerm` in `internal/protocol/ledger/election`

One page had a whole post wait for all of its last neighbours, and the other for all but one. One had any damage make it wait for every tablet, and the other only damage at the end.

The code was right, and the operator's page now says the same. An accepted update has two witnesses, so with one of them silent the other still answers. A hole further back
changes no number, so it need hold nothing up while the post knows the keys that lay in it.
