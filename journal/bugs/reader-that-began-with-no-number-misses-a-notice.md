# A reader that began with no number misses a notice if its tablet is killed and changes sides
- State: open
- Kind: wrong
- Case: none
- Found by: review
- Test: `TestABareNumberGetsANoticeFromAKilledTabletThatHasChangedSides` in `internal/protocol/ledger`

**How it shows.** A program connects with `from=`, `latest` or a whole cursor, reads a branch up to 30, and keeps only that number. Within 2 s its tablet is killed, and it starts again on the winning side. `after=30` gets no notice until the split heals.

**Cause.** A node [saves a number before it delivers it](killed-tablet-that-changes-sides-forgets-its-numbers.md) only for a reader that came with a bare `after=N`. Nothing shows that any other will keep just the number.
It also waits for that save for 1 s at most, so a disk that is slower than that, or fails, leaves the same gap for every reader.

**Why it is open.** To close it, every reader on every tablet would wait for a sync, and would get nothing from a tablet whose card has failed. That was not measured against `delay` on slow cards.

**Left to try.** With [the panel](../the-panel.md), a node can tell a forced term from a restart. So it could save a ceiling ahead of what it delivers, and heed that only after a forced term. A steady stream would then wait for no sync.
But a lone order still would, a failed card would leave the same gap, and numbers under the ceiling that no branch used would get [a needless notice](tablet-that-was-off-calls-unused-numbers-a-branch.md) for good.
