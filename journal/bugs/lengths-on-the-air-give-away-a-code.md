# Lengths on the air showed whether one publisher had guessed another's secret
- State: fixed
- Kind: security
- Case: `leads/lengths-on-the-air-give-away-a-code`, K26
- Found by: an independent tester (a model)
- Test: `TestNoUpdatesLengthDependsOnAnothersBytes` in `internal/base/packet`

**How it showed.** An update that repeated another publisher's code of 32 hex digits made a datagram 17 bytes shorter than one with a wrong code.

**Cause.** All the updates of a block were one compressed stream.

**Fix.** Each publisher has a stream of its own, and its own judge of what is worth compressing. The test's lengths are now equal to the byte, where they were 39 and 65. Within one publisher, such as a bridge, lengths still depend on each other: that is what compression is.

**The case's own noise.** It averages the longest datagram after each update, and a padded probe of a path's size now and then is longer. That moved its mean by up to 55 bytes either way, so it failed 5 runs in 9. By the median the old program gives 17 and 18 bytes, and this one -1 to 4.

**Cost.** None for one publisher. Updates sent one to a request no longer shrink against each other. [The figures](../packets-that-stand-alone.md) give the rest.
