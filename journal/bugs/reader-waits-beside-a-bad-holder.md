# A reader can wait with no word at a hole whose nearest holder lacks digests, or has forged packets
- State: open
- Kind: hang
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: no test yet

Digests are asked only of the nearest holder, and a hole that somebody claims to hold is not called lost.

It has no fix yet.
