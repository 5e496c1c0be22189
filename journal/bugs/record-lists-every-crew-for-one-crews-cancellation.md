# The record listed every crew for the cancellation of one crew's order
- State: fixed
- Kind: wrong
- Case: `releases/record-lists-every-crew-for-one-crews-cancellation`
- Found by: a tester (a model)
- Test: `TestAnEndIsForThoseWhomItsOrderWasFor`

**How it showed.** `order status` listed one crew, and `read --acknowledgements` all five. Programs on every tablet also got it as their own, as they did a second cancellation, or one after the order's expiry.

**Cause.** Only the roll call followed `ended/NAME` to the order, and only a subject that was still in the state gave a removal its addressees.

**Fix.** The post writes the order's addressees into every urgent update that ends it, and the roll call's own rule is gone.

**What it cost.** The post keeps up to 8 MiB of past orders' addressees. An end that the last release logged is now listed for every crew, as its record has it.
