# A boat froze on the screens when its bridge's clock went back
- State: fixed
- Kind: wrong
- Case: `brokers/bridges-clock-going-back-freezes-a-boat`
- Found by: a tester (a model)
- Test: `TestAReadingIsTimedByThePostsClock`

**How it showed.** The bridge's clock went back by half an hour. The state followed a boat that sends at QoS 0, and the screens did not.

**Cause.** Such readings were timed by the bridge's clock, which the screens compared with the post's.

**Fix.** They are timed by the post's clock, carried on by the machine's steady one. Only those that come before any post has answered go by the machine's own.
