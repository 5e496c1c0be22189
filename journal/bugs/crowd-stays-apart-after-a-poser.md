# After forged group frames and the post's death, a tablet may never get the last updates that its crowd holds
- State: open
- Kind: promise
- Case: kept trial 2305843009308695690, with other seeds
- Found by: that trial, when speakers' keys moved its timing
- Test: `TestACrowdSharesAllThatItHoldsAfterAPoserAndThePostsDeath` in `internal/lab/campaign`

A member poses as the speaker for 19 s, and then the post dies. A minute later one or two tablets still lack up to 45 accepted updates, so `eventual` is broken.
It showed with 2 seeds of 24, and with 5 of 72 while all crowds shared one key. Which seeds show it depends on timing. The cause has not been traced.
