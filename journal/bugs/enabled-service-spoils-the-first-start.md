# A service that waits for its keys spoils a site's first start
- State: fixed
- Kind: hang
- Case: enabled-service-spoils-the-first-start
- Found by: a tester (a model)
- Test: `TestAPostGetsItsKeysOnlyAfterTheSitesFirstStart` in `internal/host/enrol`

**How it showed.** On a new site, `site install` said that the site had had a post before, and the post waited for every tablet.

**Cause.** The keys were copied before the mark of a new site, and the service started in between.

**Fix.** The keys come last.

**Cost.** None.
