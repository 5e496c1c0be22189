# An SOS in addressed chat was on no dispatcher's screen
- State: fixed
- Kind: wrong
- Case: `brokers/addressed-sos-in-chat-is-hidden-from-the-dispatcher`
- Found by: a tester (a model)
- Test: `TestACallThatIsAddressedToOthersRingsWhereADispatcherMayBe`

**How it showed.** `tidecast sos` listed two calls that the post's screen neither rang for nor showed.

**Cause.** The post's screen left out chat for others, as any map does.

**Fix.** On a post or a spare, a call for help is shown whoever it is for.

**What it cost.** Nothing.
