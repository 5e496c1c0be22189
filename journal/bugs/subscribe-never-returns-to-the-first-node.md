# A subscriber stayed at a spare that was cut off, beside a working post
- State: fixed
- Kind: hang
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAReaderLeavesANodeThatIsCutOffForThePost`

**How it showed.** One restart of the post moved `subscribe --node POST,SPARE` to the spare for good. When the spare's radio failed later, an order was not printed, and the last remark was "connected". 89f110f has it too, and `cot-out` has the same client.

**Cause.** A reader turned only when a request failed, or its node was revoked.

**Fix.** Its survey of every 2 s now also moves it from a node that is out of touch [to one that is ahead](readers-are-led-to-a-replaced-post.md).

**Cost.** In a split, a reader that names both sides crosses to the one that accepts, and may be told of a branch sooner.
