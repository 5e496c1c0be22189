# Tablets waited for a full post to take a second copy
- State: fixed
- Kind: hang
- Case: `core/full-post-stops-its-stand-in`
- Found by: a tester (a model)
- Test: `TestFullDisksDoNotWaitForAPostOrASpareThatIsFullItself` in `internal/protocol/ledger`

**How it showed.** The post's disk filled, and its spare took over. The boats' small cards then filled too, and the spare refused even orders.

**Cause.** A post or spare answered the roll with endless room, whatever its disk had left.

**Fix.** One whose disk is full offers only the room that its packets already take. It then no longer counts as a spare with room for everything.

**What it cost.** Old updates may be on one disk until somebody frees that room, and the status warns of it.
