# A reader was told of a branch, though nobody had promoted or stolen a post

- State: open
- Kind: wrong
- Case: campaign seed 48173336
- Found by: the campaign
- Test: `test/open/links/reader-is-told-of-a-branch-with-no-cause.py`

**How it shows.** Five nodes have two spares. One spare's disk is damaged, the post and a tablet freeze for 8 s, and another tablet comes back on a disk that is under a second old. A reader at the post gets the notice at 23 s, which breaks `prefix`. The seventh release fails at the same moment.

**Cause.** Not traced. It is not known whether a number was used twice, or the notice was needless.
