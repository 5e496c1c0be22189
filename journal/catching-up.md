# Catching up

## The first rule

A laggard asks for a ceiling, not a slower controller, because the promise has a deadline: a backlog of under 45 s of its max-flow
must be gone in 60. The ceiling is its intake less the backlog over the time left. A longer backlog gets 9%. With 7%, a tablet on 40
packets/s gained less than a block in 20 s, and its backlog did not shrink in every window.

The cost is real. A backlog just under the line slows everyone to a few packets a second for 45 s. The promises allow that, and
`--min-rate` puts a floor under it.

A node cannot know when the mesh settled. It restarts its deadline when one of its own links joins or it has been out of touch again.
Restarting it whenever the backlog becomes short enough would slow the whole mesh at the end of every long catch-up.
