# A trial that broke `admission` now passes, for no traced reason

- State: open
- Kind: promise
- Case: campaign seed 2305843009221405090
- Found by: the campaign
- Test: `test/open/links/seed-passes-for-no-traced-reason.py`, which no longer shows it

**How it showed.** On the seventh release, a tablet lacked 5.5 s of the cut a minute after the last fault.

**Why it is open.** It passes after many changes to the governor and the links. Nobody has shown which mends it, or tried its other seeds.
