# An order that was sent again stayed NOT CONFIRMED for good
- State: fixed
- Kind: wrong
- Case: `clients/resent-order-stays-not-confirmed`
- Found by: an independent tester (a model)
- Test: `TestAnOrderThatIsSentAgainSettlesItsUnconfirmedCopy` in `internal/api/livemap`

**How it showed.** In a split, an order was sent under one key at both posts. The stream had it once. The losing side's panel had it twice, and one copy kept its warning.

**Cause.** The map waited for a recovered update with the branch's place. One that was sent again under its key is never recovered.

**Fix.** An urgent update of a later term takes down an unconfirmed one with the same words. That does not count as a dismissal, so if it was another order after all, it is shown when it is recovered.

**Wrong turns.** Any update with the same words would not do: the map reads the shared history again, and an old order may have them too.
