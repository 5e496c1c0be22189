# A lone spare that renumbers a branch strands the whole site's stream
- State: fixed
- Kind: promise
- Case: its test
- Found by: a second reader
- Test: `TestALoneSparesTermStrandsNothingThatThePostHasAccepted` in `internal/protocol/ledger`

**How it shows.** A spare or a fenced post is cut off with a branch that is not yet recovered, and [renumbers it](../a-post-for-every-branch.md#fewer-than-three-disks). When it is back, all that the working post has accepted meanwhile
becomes a branch. Every reader gets a notice, and all of that crosses every link again. Nothing is lost.

**Cause.** Its term accepts nothing, but outranks the working post's like any stand-in's.

**Fix.** Its opening says that it was made alone. A node that would lose accepted updates by it stays where it is, and the post outbids it on its own history. Only the lone side gets a notice.

**What is left.** A spare that finds two witnesses opens an ordinary forced term, which can still make a branch of what the other post has accepted. A second reader saw that two tablets with no mark past the fork are enough for that.
