# Behind nginx, a large put was tried again for ever
- State: fixed
- Kind: hang
- Case: `clients3/put-never-ends-behind-nginx-on-a-slow-line`
- Found by: an independent tester (a model)
- Test: `TestAPutEndsBehindAProxyThatDropsTheRestOfAnAnsweredRequest` in `internal/api/client`

**How it showed.** It took plain use. `file put --patience 20s` of 4 MB over 2 Mbit/s to nginx was still running after 90 s and 23 MB. Without nginx it ended.

**Cause.** There were two. The client counted silence while its own bytes were flowing, and nginx gathers the request first (`TestAPutGoesOnWhileAProxyGathersItsBytes`).
And the post begins its answer at once, to tell of progress, whereupon nginx passes on no more of the request.

**Fix.** If an attempt falls silent while the post's status says that it works, the next ones ask for no answer before the end (`answer_last`), and take that status as their sign of life.

**A wrong turn.** A longer wait at each attempt, and a rule for giving up, ended nothing. Both are deleted.

**Cost.** Behind nginx a large file crosses the line twice, and its bar stands still.
