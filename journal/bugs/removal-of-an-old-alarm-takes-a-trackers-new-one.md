# After a branch, the cancellation of an old order takes away a newer one on its subject
- State: fixed
- Kind: wrong
- Case: `screens2/removal-of-an-old-alarm-takes-a-trackers-new-one`
- Found by: an independent tester (a model)
- Test: `TestARemovalSparesWhatIsNewerThanTheValueThatItIsMeantFor` in `internal/protocol/ledger`, and `TestACancellationSaysWhichValueItIsMeantFor` and `TestRemovingATrackersAlarmEndsOnlyTheOneThatWasSeen` in `internal/api/livemap`

**How it showed.** In a split, a tracker raised a new alarm and the post gave a new order under `orders/boats`. The spare's dispatcher then removed the old alarm and cancelled the old order. After the meeting the new alarm was off the map, the panel and ATAK, and the crews read "CANCELLED: new: leave the water now".

**Cause.** The dispatcher's screen removed the subject, and not the update that it showed. The removal was made last, so the post took it for the later word.

**Fix.** A tracker's alarm is ended by its name. Any other removal from the screen carries the time of the value that the dispatcher saw (`as_of`), and against another side of a split counts as made then.
So it ranks just above its value, by the rules that order all updates, whichever side wins.

**Ways that lost.** To end every order by its name would leave it in the state, where other programs take it to stand. To do so only during a split fails because the old post's side does not know of one.
To let every value beat every removal from the other side would change what publishers were promised.

**Cost.** A label field of 8 bytes, which earlier releases pass over, and one parameter. A post with a hole in its log judges nothing, so readers then go by terms, as for any [unjudged update](../superseded-updates.md).
