# A lone spare that renumbers a branch strands the whole site's stream
- State: open
- Kind: promise
- Case: its test
- Found by: a second reader
- Test: `TestALoneSparesTermStrandsNothingThatThePostHasAccepted` in `internal/protocol/ledger`, which skips while this shows

**How it shows.** A spare or a fenced post is cut off with a branch that is not yet recovered, and [renumbers it](../a-post-for-every-branch.md#fewer-than-three-disks). When it is back, all that the working post has accepted meanwhile
becomes a branch. Every reader gets a notice, and all of that crosses every link again. Nothing is lost.

**Cause.** Its term accepts nothing, but outranks the working post's like any stand-in's.

**Not built.** The opening could say that it was made alone. A post that hears of such a term could then outbid it on its own history, so that only the lone side gets a notice.
