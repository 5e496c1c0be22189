# Adding a topic left the waiting readings in a session that nobody opened again
- State: fixed
- Kind: loss
- Case: `leads/new-topic-leaves-readings-behind`, `bridges/only-urgent-topics-new-session`, `K11`
- Found by: an independent tester (a model)
- Test: `TestWhatWaitsGoesOnceAndInOrderHoweverTheTopicsChange` in `test/system/bridges`

**How it showed.** After a second `--topic`, or a second `--urgent-topic` with no other, 0 of 50 waiting readings were published.

**Cause.** The session is named after the topics, and nothing remembered the last name.

**Fix.** The state folder has notes of each session. A bridge subscribes in its new session, unsubscribes in any of its former ones whose topics overlap, and publishes their messages first. See [One record for each message](../one-record-for-each-message.md).

**Wrong turns.** One session for each site was the first plan. It would have made a second bridge with other topics stand by for good. The first version took a reading twice in about half of all changes under load, since the broker held back its answers for TCP's delayed acknowledgement; asking for quick ones brought that to 3 in 120.

**Cost.** New readings wait about half a second behind a former session. Other topics together with another folder needed `--session`, until [the broker kept the notes too](new-folder-leaves-readings-behind.md).
