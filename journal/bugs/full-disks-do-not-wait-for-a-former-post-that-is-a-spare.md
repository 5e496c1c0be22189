# Full disks shed down to one copy while a former post that had run on as the spare was off
- State: fixed
- Kind: loss
- Case: none
- Found by: a tester (a model)
- Test: `TestFullDisksWaitForAFormerPostThatHasAnsweredSince` in `internal/protocol/ledger`

**How it showed.** After a planned `promote`, the former post ran on through 40,000 updates and was then stopped. Two tablets of 70 MB shed on the post's proof alone, and 16,384 accepted updates or more were lost with that disk.

**Cause.** [An earlier fix](unheard-room-is-not-counted.md) took every holder of a past term for a replaced post for good, and a full disk does not wait for one. The rule that it replaced had counted one that answered again.

**Fix.** A former post that answers a roll counts as any other member until it next leads, and the post names it while it is waited for. Each node saves that with its next mark.

**Cost.** Full disks wait for such a post until it is back, is revoked or a promotion is forced. No frame changes.

**What the rule allows.** A former post that goes off before it has answered any roll under its successor still counts only against a quota.
