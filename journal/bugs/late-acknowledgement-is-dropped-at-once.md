# A late acknowledgement is dropped at once
- State: fixed
- Kind: loss
- Case: `crews/late-acknowledgement-is-dropped-at-once`
- Found by: a tester (a model), on real processes
- Test: `TestTheBookKeepsEveryAcknowledgementUntilThePostHasIt` in `internal/protocol/rollcall`

A full book dropped its oldest order, which was the one just acknowledged.

It now goes by the time of acknowledgement, and keeps any that no post has saved. Its entries grow from 49 bytes to 69, under format 3.
