# A second export moved a stick's record into a branch
- State: fixed
- Kind: wrong
- Case: `operator/export-from-a-returned-tablet-strands-the-sticks-record`
- Found by: an independent tester (a model)
- Test: `TestProofsInAnyOrderStrandNothing` in `internal/protocol/ledger`

A stick read 2,020 updates. After a tablet that had followed a void term was exported to it, it read 20.

**Cause.** The stick took facts one at a time, in the order in which the tablet had learnt them. It entered the void term, shelved its own history, and only then heard of the
revocation. Only a running node brings packets back from its shelf.

**Fix.** A copy takes all facts, acts once, and takes marks last. Sending revocations first would not have been enough, since the revocation may come with a later export.
So the view of a disk also reads its history from the shelf, and the manifest keeps the furthest mark of each term. That costs a mark of about 100 bytes for each term exported.
