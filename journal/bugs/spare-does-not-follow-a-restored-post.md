# After a post was restored from an old copy, its spare did not take over when it lost power
- State: open
- Kind: hang
- Case: campaign seed 8200251
- Found by: the campaign
- Test: `test/open/links/spare-does-not-follow-a-restored-post.py`

**How it shows.** The post of five nodes is restored from a copy that is 2 s old, among splits and freezes of it and its spare. The site is accepting again by 36 s, and the post loses power at 39 s.
The spare has three tablets in reach, and nothing is accepted for the 45 s that follow. No update is lost. 51d6fc07 breaks the same seed.

**Cause.** Not traced. Whether `promote` ends it was not tried.
