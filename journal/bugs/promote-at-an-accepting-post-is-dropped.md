# `promote` did nothing at a post that was accepting
- State: fixed
- Kind: promise
- Case: `operator/promote-at-an-accepting-post-is-dropped`
- Found by: an independent tester (a model)
- Test: `TestAPromotionAtAPostThatIsAcceptingStands` in `cmd/tidecast`

**How it showed.** The site was split, and the spare was promoted. Then the post was, which still had two tablets, and the command succeeded. After the heal the post was fenced, though its promotion was the later.

**Cause.** The command did not call a node that was accepting. [The fix for a refusing post](promote-says-a-fenced-post-needs-no-promotion.md) had left that in.

**Fix.** The command always sends the word.

**Cost.** At an accepting post too, it needs the token or the node's folder.
