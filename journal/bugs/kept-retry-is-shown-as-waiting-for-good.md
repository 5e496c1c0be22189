# A retry that a keeper had given up stayed on show as waiting
- State: fixed
- Kind: wrong
- Case: `remains/kept-retry-is-shown-as-waiting-for-good`
- Found by: a tester (a model)
- Test: `TestARetryThatTheDiskHasGivenUpIsBrought`

**How it showed.** One tablet listed a published report as waiting 90 s after every other had let it go. Campaign seed 7710480 shows the same.

**Cause.** The heard entry still counted as being on the disk, so the node left the asking to an outbox that no longer had it.

**Fix.** Whatever takes a try off its shelf tells the heard reports.

**What it cost.** Nothing.
