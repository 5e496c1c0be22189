# An upgraded site that runs only on late tablets waits for one of the first, or for `promote`
- State: open
- Kind: hang
- Case: `heirs7/upgrade-disowns-late-tablets`
- Found by: an independent tester (a model)
- Test: `test/open/heirs7/upgrade-disowns-late-tablets.py`

**How it shows.** It takes plain use. The tester saw this: a site that ran under 89f110f on three late tablets (the first crews had heard of them, and gone home) refuses every update after the upgrade, until an original tablet is back or `promote`. 2 of 2; control passes; aa13873d passes, and so does a restart under 89f110f.

**Cause.** authority/welcome.go Welcomed starts from the lowest Muster, including those of earlier releases, under which nobody signed a Welcome.

The changelog's upgrade steps say so. A post that has just been upgraded could welcome the members of its saved count. That has not been built.
