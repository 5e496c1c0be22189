# Ctrl-C on one `republish` cut another's copy short
- State: fixed
- Kind: promise
- Case: none
- Found by: review
- Test: `TestACommandThatIsStoppedCutsNoOtherCopyShort` in `internal/protocol/ledger`

**How it showed.** Two commands were copying at one node, and one was stopped. The other ruled at once on what had come so far. The rest stayed withheld, with its warning, though its holders were in reach.

**Cause.** The node kept one list of what all commands waited for, and stopping emptied it.

**Fix.** Each command has its own list. Only a dismissal takes anything off another's.

**Cost.** None.
