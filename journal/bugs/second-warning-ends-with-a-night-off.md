# A warning of more withheld updates ended with a restart
- State: fixed
- Kind: loss
- Case: `rulings/second-warning-ends-with-a-night-off`
- Found by: an independent tester (a model)
- Test: `TestASecondWarningOutlastsARestart` in `internal/protocol/ledger`

**How it showed.** 50 updates were republished, and 70 more turned up. After a night off, with their holders still off, the status was clean. The runbook's next step wipes them.

**Cause.** A term that had been ruled on was opened again only by sightings, which are in memory. [The first fix](republish-after-a-night-off-ends-the-warning.md) used the saved mark only in making a ruling.

**Fix.** A saved mark beyond the ruling opens it too.

**Cost.** None.
