# A spare takes over up to 10 s behind the time if the only packet that it heard in a term waited for the post's disk
- State: open
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestAStallOfATermsOnlyPacketSetsNoStandInsTimeBack`, which skips while it shows

A pulse tells of a packet only once it is synced, and of a stalled disk only after 10 s. With no earlier packet to go by, the wait looks like a difference between the clocks.

**Weighed, and not built.** Allowing every first packet 10 s lets a spare that is that far ahead end values early. An empty packet after each slow sync would do, but must not feed itself on a disk that is always slow.
