# A spare that joined a quiet site takes its own folder for a copy at its next start
- State: fixed
- Kind: hang
- Case: `order4/restarted-spare-is-briefed-late`
- Found by: an independent tester (a model)
- Test: `TestASpareThatJoinedAQuietSiteIsNotTakenForACopy` in `internal/protocol/ledger`

**How it shows.** In one run of three, a spare that was merely killed and restarted did not take over, and said that "it was away, or has lost its disk".

**Cause.** A folder with no anchor counts as a copy if its state and facts were last written within 100 ms of being made. A spare can learn all of a quiet site in that time. Its disk then took a new name, which [the post heard 4 s late](restarted-spare-is-briefed-late.md). This was found by reading, and the test stages those times.

**Fix.** A spare keeps an anchor from its first panel on, as a post does, and is judged by that. A tablet is still judged by its files' times.

**Cost.** While the stream grows, a spare saves its state and renames a file once a second.
