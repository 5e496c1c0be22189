# A spare takes over up to 10 s behind the time if the only packet that it heard in a term waited for the post's disk
- State: fixed
- Kind: wrong
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `TestAStallOfATermsOnlyPacketSetsNoStandInsTimeBack` in `internal/protocol/ledger`

**Cause.** A spare dated the post's clock by packets, and could not know how long one had waited for the disk.

**Fix.** [The post's signed briefing tells the time](../what-a-starting-post-needs.md#the-posts-time). It waits for no disk, and the spare knows how long ago it asked.

**Cost.** About 130 bytes from the post to each spare every 4 s.
