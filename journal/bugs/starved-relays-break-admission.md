# One simulated site with starved tablets breaks `admission`
- State: open
- Kind: promise
- Case: campaign seed 4503599627370508
- Found by: a tester (a model)
- Test: `test/open/links/starved-relays-break-admission.py`

It is campaign seed 4503599627370508, the one failure among 24 seeds with sick tablets. The post fell 8.8 s of the cut short, and 6.7 s since [starved tablets with full links slow it](busy-tablet-with-a-full-link-is-left-behind.md).

**Cause.** Node 1 has three links that carry 154 in all, and one of 400 to a starved relay, which brings it about 120 more. There are two faults.

- It counts all 400 as what could come, so it takes its links for slack, and leaves the window at 54 s. By the time that it asks for a ceiling it lacks 1,800 packets, which then take a minute.
- The checker's cut leaves out the starved relay. So a backlog of 1,000, which the tablet reads in 3.6 s, counts as 6.5 s of the cut.

**What failed.** [Counting only current neighbours' links where there are any](../lost/supply-of-current-neighbours-first.patch) mends the first: the tablet stays in the window, and the run's p99 goes from 6.5 to 4.3 s. The second then still shows, with 7.0 s, and the patch has not been tried on other sites.
Taking the start of a starvation for a change of the site gave 15.7 s, and broke `delay` too.
