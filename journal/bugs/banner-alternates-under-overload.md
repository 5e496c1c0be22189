# Under steady overload, the live page's banner alternated between two reasons
- State: fixed
- Kind: wrong
- Case: a known issue in the README
- Found by: review
- Test: `TestTheReasonStaysWhileAPublisherPauses` and `TestTheReasonStaysUnderSteadyOverload` in `internal/host/overview`

**Cause.** The post named a full cut only while an offer was waiting at that very moment. While a publisher paused, the reason was empty, and the page said "Not keeping up" instead. [P1](P1.md) had mended that only for a tablet that catches up.
Sampling the simulator ten times a second showed a second flicker: a cut of several links was named by whichever tablet had reported last.

**Fix.** A cut that the pace still fills stays the reason for 5 s after the post last held back. Its links are sorted by name.

The first flicker was found by reading. A publisher that never pauses did not show it, on real processes or in the simulator.
