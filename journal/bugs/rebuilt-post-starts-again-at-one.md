# A post that is copied again from the key stick can start again at 1
- State: open
- Kind: wrong
- Case: `leads/rebuilt-post-starts-again-at-one`, K16
- Found by: an independent tester (a model)
- Test: `test/open/terms/rebuilt-post-starts-again-at-one.py` and `TestNothingInReachShowsAPostThatItsNumbersAreUsed` in `internal/protocol/ledger`

The post was lost after 100 updates. Its folder was copied from the key stick again, `log/new-site` and all, and started beside two tablets that had never been used. It accepted a new update as number 1.

**Cause.** That is a first start in every byte and every message. The manual lets a new site start with two tablets. The key stick cannot know that a copy of it has run.

**The attempt.** Have a first start wait for most of the roster, or for `promote`. Any two such starts then share a tablet, which knows of the first. With that, this case passes. But a
site whose post starts with two of five tablets never accepts: `record/post-with-history-missing-says-current` starts just so, and could no longer be staged. The two differ only in the tablets'
numbers, so no rule passes both. A large site is switched on a few tablets at a time, so nearly every one would need `promote` at its first start, which gives the overlap away again. It was not kept.

**Meanwhile.** Rebuild a post without `log`, and it waits. If this does happen, no update is lost: when the two sides meet, one becomes a branch and is published again.

**Why no rule in the post can fix it.** Take a new site of a post and four tablets. In one run the post starts beside tablets 1 and 2, and the others stay off. In the other it has first accepted updates with 3 and 4, and has then been copied again.
The second test runs both, and finds the same keys and bytes on the three disks in reach. In both the post's files are a fresh copy, so their times do not help. The first run must accept within a minute: the released manual says so, and so does the
promise that connected nodes get the stream through any partition. So the second accepts too. Waiting for most of the roster only gives up the first run, which is how every large site starts, for the second.

A copy of a post that has been started at all [is noticed](backup-keeps-an-old-promotion.md).

**Why it is open.** A second reader found that the two runs are alike only because a post is set up by a plain copy. The key stick cannot know that a copy has run, but it can know that one was made. A command could
install the post, and take `log/new-site` off the stick as it does. The same steps a second time would then give a post that waits, and the first start would need no more tablets than now. That changes how
a site is set up, and was not built. It would not mend the case either. That sets up its post by a plain copy, as the released manual says, and such a post must either start beside two tablets or break that manual. A copy of the stick from before the install would still be [an image](post-restored-from-an-image-uses-numbers-again.md).

[The panel](../the-panel.md) does not help. Nothing in that post's reach has heard of one.
