# A tablet sheds on one proof when the second copy is slow, though the site has room for it
- State: open
- Kind: loss
- Case: its test
- Found by: review
- Test: `TestATabletThatLosesNothingByWaitingWaitsForASecondCopy` in `internal/protocol/ledger/keep`, which skips while this shows

**How it shows.** A spare lacks an old segment, and its disk stalls for a minute. After 15 s a tablet that is one segment over its quota deletes its own copy, though the stream stands still. The post has the only one, and its disk can now take that segment with it.

**The argument.** [To wait for the second copy would stop tablets from storing](../two-proofs-and-one-deadline.md), and so stop the stream.

**Why it is open.** A second reader upholds that only where the tablet has no byte left, new updates wait, and the post cannot do without it as a witness. Then it is [K8](K8.md). The timer asks none of that.
A tablet could keep its copy until the stream needs the room, and then give up its seat on the panel to one that has room, while it goes on delivering. Only a post that can seat nobody else would tell it to go by one proof.
Waiting for the stream's next segment is not enough: a full witness would then keep that segment from ever starting. It was not built.
