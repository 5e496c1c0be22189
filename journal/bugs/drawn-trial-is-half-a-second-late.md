# After a blackout, a site of mixed releases on slow links is 5.6 s late

- State: open
- Kind: promise
- Case: campaign seed 576460752311134035
- Found by: the campaign
- Test: `test/open/links/drawn-trial-is-half-a-second-late.py`

**How it shows.** Fourteen nodes all lose power at once, and are back within 3 s. A far tablet's p99 delay is then 5.6 s, as it is on the seventh release.

**Cause.** Not traced.
