# After forged group frames and the post's death, a tablet may never get the last updates that its crowd holds
- State: fixed
- Kind: promise
- Case: kept trial 2305843009308695690, with other seeds
- Found by: that trial, when speakers' keys moved its timing
- Test: `TestReadersGoAsFarAsWhatIsHeldBeforeAnEmptyLiveRun` in `internal/protocol/ledger/reading`, and `TestACrowdSharesAllThatItHoldsAfterAPoserAndThePostsDeath` in `internal/lab/campaign`

**How it showed.** A member poses as the speaker for 19 s, and then the post dies. A minute later one or two tablets still lacked up to 45 accepted updates, in 5 seeds of 40.

**Cause.** I suspected the air, and then the marks. But those tablets had the same packets and the same mark as the rest. The poser had only left the crowd behind, so that its live run jumped ahead, to a block that never came.
Readers were let go to the live run's end only if the packet before it was held. One way of filling the gap behind it had a rule of its own for that, and the others had none.

**Fix.** Readers may go to the last held packet before the live run's end and the mark. That waits while reads fail: my first try went back through the whole log then, and lost each packet in turn.

**Cost.** None.
