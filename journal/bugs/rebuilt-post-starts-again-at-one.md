# A post that is copied again from the key stick can start again at 1
- State: open
- Kind: wrong
- Case: `leads/rebuilt-post-starts-again-at-one`, K16
- Found by: an independent tester (a model)
- Test: `test/open/terms/rebuilt-post-starts-again-at-one.py`

The post was lost after 100 updates. Its folder was copied from the key stick again, `log/new-site` and all, and started beside two tablets that had never been used. It accepted a new update as number 1.

**Cause.** That is a first start in every byte and every message. The manual lets a new site start with two tablets. The key stick cannot know that a copy of it has run.

**The attempt.** Have a first start wait for most of the roster, or for `promote`. Any two such starts then share a tablet, which knows of the first. With that, this case passes. But a
site whose post starts with two of five tablets never accepts: `record/post-with-history-missing-says-current` starts just so, and could no longer be staged. The two differ only in the tablets'
numbers, so no rule passes both. A large site is switched on a few tablets at a time, so nearly every one would need `promote` at its first start, which gives the overlap away again. It was not kept.

**Meanwhile.** Rebuild a post without `log`, and it waits. If this does happen, no update is lost: when the two sides meet, one becomes a branch and is published again.

**Why it is open.** A second reader did not find it shown that no fix is possible. A fix exists, and costs every large site a `promote` at its first start.
