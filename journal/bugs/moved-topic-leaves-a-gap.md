# Moving an MQTT topic between bridges leaves a gap unless the gaining one starts first
- State: open
- Kind: loss
- Case: N74
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestARemovedTopicIsDrainedAndThenNotKept` and `TestAnOverlappingChangeIsRefusedAtABrokerWithoutIdentifiersAndNothingIsLost` in `test/system/bridges`, which pin it

A removed topic is not kept, so moving one leaves a gap unless the other bridge starts first. A change of topics at a broker that retains nothing, or has no subscription identifiers, is refused.
At 89f110f the evidence was in bugs/takeover-in-a-switch-with-no-record, bugs/removed-topic-comes-back-with-another; CHANGELOG.md.

**Fixed: the silence.** A bridge that starts without a topic which it had now says that the broker keeps no more readings on it.

**Proof.** In one run the operator removes a topic to be rid of it, and a week later wants it again, from then on. In the other the operator is moving it, and wants what came between. Both give the same commands at the same times.
A broker keeps a reading only for a subscription that exists when it comes. So the bridge that loses the topic must choose alike in both, and the one that gains it must publish that week in both or in neither.
Either is [a bug that testers have reported](removed-topic-comes-back-with-another.md). To wait is to keep the week. Only the operator can tell the runs apart, which starting the other bridge first does.
This does not rule out a bridge that refuses a removal until the operator says which is meant. That would be a new flag, and would stop the change that the released manual describes.

The refusal loses and repeats nothing, and names a way round. With no identifiers, one reading's two copies are the same bytes as two equal readings, one on each side of the time in which both subscriptions stand.
A broker that has identifiers and retains nothing is not covered: its notes wait in a queue, and the record of a change could too. That was not built.

**Second reader.** A model that had not written the proof did not uphold it in full. It named two fixes, and neither is built.

- A flag that says whether a removed topic is dropped or moved. With a default it fixes nothing. With none it stops the removal that the released manual describes, and an unattended bridge would then publish no topic at all.
- The record of a change in the notes' queue. At such a broker a session's name follows its topics, and a spare finds other sessions only among retained records. So the queue would have to hold every session's record, under one client id that all the site's bridges take from each other. That needs a design of its own. Meanwhile the step is refused with its cause.

**Fixed: the refusal at a broker that retains nothing.** [The new bridge](../mqtt-one-bridge.md) keeps no notes. The two proofs above cover what is left.

**Not upheld.** A reader (a model) that wrote none of this checked it against the code. The bridge tells of a removed topic, and the test pins that. But the first proof rests on both operators giving the same commands, and itself allows that a refusal would tell them apart. That it needs an upgrade step is a cost, and no proof.
The second shows that an overlapping change cannot be exact without identifiers. It does not show that a gap is needed, and the two starts that the refusal asks for leave one.
The fix: keep a removed topic's subscription, and go on publishing the other topics, until the operator says whether it is dropped or moved. Without identifiers, subscribe to the new filter before the old one ends, and mark the readings of that time `may_repeat`.

**Still open.** [Three designs were weighed](../whose-session-it-is.md), and each would harm the common removal to help the rare move. Only a start that keeps none of a session's topics, or drops some under a new name, is now refused.

A fourth was weighed later. A removed filter is parked for an hour in a session that is named after it, and any bridge that gains that filter reads the session first. That bounds a removed camera's cost, and brings back no old week.
But it helps only if both bridges spell the filter alike, and handing over between three sessions needs marks on both sides. It was not built.
