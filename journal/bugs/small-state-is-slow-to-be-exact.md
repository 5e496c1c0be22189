# A small state is slow to become exact on a slow link
- State: open
- Kind: promise
- Case: its test
- Found by: an independent tester (a model)
- Test: `test/open/links/small-state-is-slow-to-be-exact.py`

A new tablet on a link of 100 packets a second had all of 500 tiny subjects in 1.5 s. They were exact only after 6 to 25 s, and `tidecast state` waits for that. A returning tablet took from 15 s to over 40 s. No answer was wrong.

A node must [read on from the last page](../../docs/design/state.md#reading), and the post writes one only in every 16th block, however small the state or idle the site. That explains a part of the wait. The rest, and the
returning tablet's longer one, have not been traced. A page when the stream falls idle has not been tried.
