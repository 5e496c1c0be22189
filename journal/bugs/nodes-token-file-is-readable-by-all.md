# Anybody on the machine could read the node's settings
- State: fixed
- Kind: security
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestOnlyRootReadsTheSettingsThatMayHoldAToken` in `test/packaged/units`

**How it showed.** This was a lead, from reading the package. `/etc/default/tidecast` is the obvious place for `TIDECAST_TOKEN`, which lets its holder publish and promote. Its mode was 0644.

**Cause.** The other four files had been closed one at a time, each when it came to hold a secret.

**Fix.** All five are 0600, and an upgrade closes the old one. The test holds for any file in that folder.

**Cost.** None.
