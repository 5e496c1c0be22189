# A spare with a wrong clock ends values early if it takes over having heard no update since it or the post started
- State: fixed
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestASpareThatStartedAfterTheLastPacketGoesOnFromThePostsTime`, `TestASpareGoesOnFromTheTimeOfAPostThatIsQuietSinceItRestarted` and `TestASpareThatHasHeardNoPostSinceItStartedGoesOnFromThePostsTime` in `internal/protocol/ledger`

**Cause.** A spare learnt the post's time only from packets that it heard being made, and kept that in memory.

**Fix.** [The post's signed briefing tells the time](../what-a-starting-post-needs.md#the-posts-time). A spare also saves how far out its own clock is. If it starts and hears no post, its clock may or may not have been put right. It takes [the one that is nearer to the stream's last time](restarted-spare-picks-the-wrong-time.md).

**Cost.** A spare that was ahead, and was put right while it and the post were off, can be behind by its old error. Values then end late. A clock that jumps ahead while both are off looks like time that has passed, as it does at a post.
