# Plain `subscribe` printed a superseded value as if it were the latest
- State: fixed
- Kind: wrong
- Case: `programs/plain-subscribe-hides-that-a-value-is-old`
- Found by: a tester (a model)
- Test: `TestAnOrderToOthersAndASupersededValueDoNotPassForPlainWords`

**How it showed.** It printed "closed" and then the older "open", and said nothing.

**Cause.** Only a recovered update had its marks told.

**Fix.** A superseded value is wrapped in JSON, and any other mark goes to standard error.

**What it cost.** A program that reads plain lines gets JSON for such a value.
