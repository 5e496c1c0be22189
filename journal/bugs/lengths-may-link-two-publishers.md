# Lengths on the air seemed to show what two publishers share, in 3 runs of 5
- State: fixed
- Kind: security
- Case: N126
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestNoUpdatesLengthDependsOnAnothersBytes` in `internal/base/packet`

**How it showed.** [The case of lengths between two publishers](lengths-on-the-air-give-away-a-code.md) failed 3 runs of 5, which was put down to its use of a mean.

**Cause.** Nothing proved that. Publishers did share one thing: compression rested for all of them after four packets that grew. And the case's mean is noisy, since a padded probe of a path's size moves it by 27 bytes: that still happens now and then.

**Fix.** [No update's bytes bear on another's length](lengths-show-what-one-publisher-repeats.md). The test checks that to the byte, for random histories of two publishers.

**Cost.** That of the other entry.
