# The checker took a branch out of reach for a backlog
- State: fixed
- Kind: promise
- Case: campaign seeds 31000155 and 43011681
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`, with those two trials

**How it showed.** A minute after a promotion, three tablets broke `admission` by lacking 12.3 s of the cut. I had taken them to be catching up.

**Cause.** They were level with their post, and what they lacked never changed. It was the 493 packets that the other side of a split had accepted. The only bridge between the sides was a revoked thief,
and was down for good. No system could have brought them, and a second reader agreed.

**Fix.** The check leaves out an update only if it was accepted before the last judged time, `eventual` owes it to nobody in reach of the post, and the reader never gets it. A slow rescue still fails.
