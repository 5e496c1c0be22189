# A stranded update was published though an unread hole held it
- State: fixed
- Kind: wrong
- Case: `core/recovered-update-in-a-hole-is-published-again`, `core/forget-keys-doubles-stranded-updates`
- Found by: an independent tester (a model)
- Test: `TestAStrandedUpdateIsUntracedWhileAnUnreadHoleMayHoldIt` in `internal/protocol/ledger/repeat`

**How it showed.** In each case 128 of 300 updates were in the stream twice, once the hole was mended.

**Cause.** The post excused some holes. It looked only beyond the fork, though an update that a losing term had recovered may have been first accepted before it, in this very history. And it applied `--forget-keys`, by which the operator accepts only the risk of a publisher's own repeats.

**Fix.** A stranded update waits for every unread hole in which it could lie. I also took away a third excuse, that its publisher's last update lies beyond the hole, since recovered updates keep no order.

**Cost.** After `--forget-keys`, a branch still waits until the hole is mended or every tablet has answered.
