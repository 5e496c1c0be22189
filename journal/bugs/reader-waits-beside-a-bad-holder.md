# A reader can wait with no word at a hole whose nearest holder lacks digests, or has forged packets
- State: open
- Kind: hang
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestDigestsComeFromBeyondAHolderThatLacksThem` in `internal/protocol/ledger`, which skips while it shows

Digests are asked only of the nearest holder, and a hole that somebody claims to hold is not called lost.

A node offers the digests of every packet that it holds, so a search for them stops there even if it has none. No fix has been tried. The test does not cover forged packets.
