# Common EventSource clients lost their place, and skipped an update in silence
- State: fixed
- Kind: wrong
- Case: `reports/latest-skips-with-nodes-eventsource`
- Found by: an independent tester (a model)
- Test: `TestNoEventSourceSkipsAnUpdateWhereverItsConnectionBreaks` in `internal/api/httpapi`

**How it showed.** A reader from `latest` with npm's `eventsource` missed an order that was published while its tablet restarted.

**Cause.** The events were right for a browser, and were never tried against other clients' habits. That one keeps an id only from an event with data.
A client that keeps an id as soon as it reads the line skipped an update whose data a break cut short. One that starts each connection with no id lost it at the first heartbeat.

**Fix.** The place is an event with data. An id follows its data. A resumed stream and each notice repeat the id. The test models the three habits.

**Cost.** A program that takes every `data:` line for an update must now pass over `place`. The first form of it fooled our own map, which looks for `data: `.
So that one line has no space, which the standard allows. Empty data would not do, since some clients drop such an event.
