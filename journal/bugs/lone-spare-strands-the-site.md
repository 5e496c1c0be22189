# A lone spare that renumbers a branch strands the whole site's stream
- State: fixed
- Kind: promise
- Case: its test, and part of N102
- Found by: a second reader
- Test: `TestALoneSparesTermStrandsNothingThatThePostHasAccepted` in `internal/protocol/ledger`

**How it shows.** A spare or a fenced post is cut off with a branch that is not yet recovered, and [renumbers it](../a-post-for-every-branch.md#fewer-than-three-disks). When it is back, all that the working post has accepted meanwhile
becomes a branch. Every reader gets a notice, and all of that crosses every link again. Nothing is lost.

**Cause.** Its term accepts nothing, but outranks the working post's like any stand-in's.

**Fix.** Its opening says that it was made alone. A node that would lose accepted updates by it stays where it is, and the post outbids it on its own history. Only the lone side gets a notice.

**A second fix.** A spare that found two witnesses opened an ordinary forced term, and so still stranded the working post. Every term that a spare forces is now a lone one.
It accepts nothing until every member has answered it, or it is promoted, and that wait is the cost.

**What is left.** A node that restarts while it waits for its post to outbid the lone term enters that term, as does one whose post takes over 15 s.
