# No neighbour keeps an SOS that waits behind a backlog
- State: fixed
- Kind: loss
- Case: `crews/sos-behind-a-backlog-is-kept-by-no-neighbour`
- Found by: a tester (a model), on real processes
- Test: `TestNeighboursKeepAnSOSBehindAnyBacklog` in `internal/lab/sim`

After six urgent pictures, an SOS was queued with two neighbours linked, and died with its tablet. Only the oldest 168 pieces were shared, and only at a save or a new link.

One pass now gives each neighbour whatever it lacks, the newest short report first. A neighbour says whether it has saved each, one that has no room is offered it again, and `outbox` says when none has a copy.

It costs a message for each copy, and a tablet may give its neighbours up to a twentieth of its disk. [The design](../one-fate-for-each-report.md) has the options.
