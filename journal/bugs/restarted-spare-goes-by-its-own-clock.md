# A spare with a wrong clock ends values early if it takes over having heard no update since it or the post started
- State: open
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestASpareThatStartedAfterTheLastPacketGoesOnFromThePostsTime` and `TestASpareGoesOnFromTheTimeOfAPostThatIsQuietSinceItRestarted`, which skip while it shows

A spare learns the post's time only from packets that it hears being made, [in the post's last term](spare-brings-back-the-time-of-a-restarted-post.md).

**Weighed, and not built.** A saved difference is wrong if the restart has put the clock right. The pulse is not signed, so any tablet could end every value with a false time in it.
An empty packet each 30 s would cost an idle site 3 MB of log a day. One for each start of a spare would do, but the post is not told of those. One for each term, once the spare listens, would cover the post's starts.
