# A second broker's equal readings cancelled those of the first
- State: fixed
- Kind: loss
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestASecondBrokersEqualReadingsCancelNone` in `test/system/bridges`

**How it showed.** Two brokers had a bridge each. One bridge was stopped while both brokers got 30 equal readings, and only 30 were published. No release had this.

**Cause.** [A bookmark](takeover-repeats-readings-in-flight.md) counts each equal update after it as one of the session's own. It was to be removed beside a second broker, but the bridge with the namesake's lease never learns of one.

**Fix.** A bridge ignores a bookmark that its own folder left, since its spools say exactly what it has published. Any other bookmark counts only if the post has heard of no other broker's bridge in the last 10 s. That [left one case](stopped-second-broker-cancels-a-reading-at-a-takeover.md), whose fix has replaced the bookmark.

**Cost.** None now.
