# A report comes twice after the post returns on an old disk whose reads fail
- State: open
- Kind: wrong
- Case: campaign seed 4611686018523398382
- Found by: the campaign
- Test: `test/open/links/report-comes-twice-after-an-old-disk.py`

The post restarts on an old disk at 13.5 s, while two tablets are cut off. All its reads fail from 17.3 to 20.6 s, and it is promoted as they begin to.
One tablet's report is delivered as number 188 at 15.3 s, and in a later term as 1213 at 25.2 s. Neither is marked as recovered. That breaks `prefix` and `reports`.

It is not traced. A guess is that the new term could not read which reports the log held. The seed also fails without the echoes of retried puts and keyed reports, so they are not the cause.
