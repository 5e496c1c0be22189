# A reader was told of a branch, though nobody had promoted or stolen a post

- State: open
- Kind: wrong
- Case: campaign seed 48173336
- Found by: the campaign
- Test: `test/open/links/reader-is-told-of-a-branch-with-no-cause.py`

**How it shows.** Five nodes have two spares. One spare's disk is damaged, the post and a tablet freeze for 8 s, and another tablet comes back on a disk that is under a second old. A reader at the post gets the notice at 23 s, which breaks `prefix`. The seventh release fails at the same moment.

**Cause.** The tablet is put back from an image to before a promise. A spare gets the panel's answers, chooses a sure term after update 22, and freezes while it saves that. The tablet comes back without its promise, and the post thaws and accepts more on its receipts.
Then the spare thaws and tells of its term. So the notice is true, and the branch comes back whole. With the image made just before the tablet freezes, and so after its promise, every promise is kept.

This is the limit that the manual gives for [a restored image](post-restored-from-an-image-uses-numbers-again.md), which the checker does not allow for here. The restorer's step of deleting the anchor is not part of the trial.

**Tried.** A candidate that had stood still asked its voters afresh. That changed nothing, since the term was already signed, and it was taken out.
