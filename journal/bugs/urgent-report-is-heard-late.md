# In a crowd, an urgent report can take over 5 s to be heard

- State: open
- Kind: promise
- Case: campaign seed 2305843009221405354
- Found by: the campaign
- Test: `test/open/links/urgent-report-is-heard-late.py`

**How it shows.** Ten tablets share a channel that loses a twentieth of its frames, under bursts of load. Two send urgent reports of 2,500 bytes every 3 s. One tablet has no word of one after 5 s, which breaks `heard`. The seventh release fails on another report of the same trial.

**Cause.** Not traced.
