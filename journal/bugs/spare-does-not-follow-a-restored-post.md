# After a post was restored from an old copy, its spare did not take over when it lost power
- State: fixed
- Kind: hang
- Case: campaign seed 8200251
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`, with trial 8200251

**How it showed.** The post of five nodes is restored from a copy that is 2 s old, among splits and freezes of it and its spare. The site is accepting again by 36 s, and the post loses power at 39 s.
The spare has three tablets in reach, and nothing is accepted for the 45 s that follow. No update is lost. 51d6fc07 breaks the same seed.

**Cause.** The restored post named its second panel before the spare's first word, and [never made it an heir again](spare-that-returns-is-never-an-heir-again.md). That entry has the fix.
