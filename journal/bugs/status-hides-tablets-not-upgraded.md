# The post did not warn of tablets on another version with the same wire
- State: fixed
- Kind: promise
- Case: `runbook/status-hides-tablets-not-upgraded`
- Found by: an independent tester (a model)
- Test: `TestTabletsOfAnotherVersionAreNamed` in `internal/host/overview`

**How it showed.** Four of 24 tablets ran an older version, and the status said only "24 current".

**Cause.** The version was only a note in a row, and those rows were past the first 20.

**Fix.** A warning names the tablets on each other version.

**Cost.** The banner is amber until an upgrade is complete.
