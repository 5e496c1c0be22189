# After the manual's remedy, neither key stick could enrol
- State: fixed
- Kind: promise
- Case: `operator/mending-doubled-numbers-locks-out-both-key-copies`
- Found by: an independent tester (a model)
- Test: `TestSiteAddGoesOnOnceAStrayCopysTabletsAreRevoked` in `cmd/tidecast`

A stray copy had given out two numbers, and both were revoked. The newest copy lacked the higher one, so it was called old for good.

Passing over every revoked number was the first idea. But a plain old backup may lack only a revoked member, and an existing test rightly wants that refused. So numbers are passed over only
where a revocation shows another copy to have reused one of this copy's. `site.key` then keeps them as nameless and revoked. Cost: gaps in the numbers.
