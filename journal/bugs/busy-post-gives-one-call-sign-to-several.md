# A busy post gave one call sign to several tablets
- State: fixed
- Kind: wrong
- Case: `heard/busy-post-gives-one-call-sign-to-several`
- Found by: a tester (a model)
- Test: `TestOffersThatWaitTogetherAreAnsweredAsIfEachHadBeenNumbered`

**How it showed.** Three commands at once all gave the call sign Heron, and all exited with 0.

**Cause.** A change was checked against what was numbered, and not against what waited. Likewise a cancellation that came while its order waited took the addressees of the order before.

**Fix.** A waiting update holds a claim: on its call sign, on a place among the observers, or on its order's subject. An offer whose answer depends on one is turned away for a retry.

**What it cost.** Such an offer is answered once the other is numbered.
