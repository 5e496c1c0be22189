# An update that waited for its mark set a stand-in's time back
- State: fixed
- Kind: wrong
- Case: `disks2/stand-in-sets-the-time-back`
- Found by: an independent tester (a model)
- Test: `TestAPacketThatWaitedForItsMarkSetsNoStandInsTimeBack` in `internal/protocol/ledger`

**How it showed.** With all clocks right, an update waited 80 s for its tablets, and then the post died. The stand-in dated a closure 81 s back, so it expired at once.

**Cause.** The fix for a spare's wrong clock took a packet's time for the time at which it was marked.

**Fix.** A spare notes when a packet came into its log, and counts from then once the packet is marked.

**Cost.** None known. A packet that takes over a minute to reach a spare that hears the post all along would still mislead it.
