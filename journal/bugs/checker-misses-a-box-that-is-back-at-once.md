# The checker missed the death of a box that was back at once
- State: fixed
- Kind: promise
- Case: `TestKilledBoxesRejoinTheirRun`, on a busy machine
- Found by: review
- Test: `TestABoxThatIsBackAtOnceHasDiedThoughItsReadersHadSavedNothing` in `internal/lab/check`

**How it showed.** That test failed once with "update 44 was refused, and yet delivered". The answers to the first offers had died with the publisher's box, which the checker allows for if it knows of the death.

**Cause.** It knew of one by 3 s without a beat, or by a reader that opened after 3 s or past number 0. This box was killed in the run's second second, before its readers had saved anything, and was back within the third.

**Fix.** A box beats once before it opens its readers. So a reader that opens after two beats of its box is of a second life. A box that only starts late is judged as before, and the simulator has no such readers.

**Cost.** None.
