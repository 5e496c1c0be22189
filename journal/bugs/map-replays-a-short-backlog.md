# With under 1,000 packets to fetch, the map replayed the past and did not say so
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAShortBacklogThatIsSlowToComeIsLeftForLater` and `TestThePageSaysThatItShowsThePast` in `internal/api/livemap`

**Cause.** The map judged a backlog by its length, and not by its time. Asking sooner would not have been enough: it hung up after 0.5 s, and a node waits 3 s before it jumps a short backlog.

**Fix.** It also asks when the node is 10 s stale and lacks over a block, and stays for 5 s. While a stale node has any backlog, the bar says that the picture is of the past, and everything is faded.

On real nodes, behind 800 packets on a link of 40, a boat's present place came after 5.1 s, where it took 21.7. The whole history took 23 s, where it took 22. That is one run of each.
