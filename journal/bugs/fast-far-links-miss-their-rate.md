# Very fast links with 300 ms of latency get a quarter of their cut

- State: open
- Kind: promise
- Case: none
- Found by: a scenario with links of 20,000 packets/s
- Test: `test/open/links/fast-far-links-miss-their-rate.py`

The worst tablet got 4,752 packets/s of a cut of 17,820, and gets 5,857 at 51d6fc07. The governor's search is still climbing when `rate` falls due, and one publisher's window of 16 MiB would hold it to about 6,500.
Lifting both limits breaks `delay` too, with a p99 of 7 to 13 s, and gets only 9 to 52% of the cut.
[The journal](../long-round-trips.md#what-is-left) has the figures.

**[The ideal scheme](../the-ideal-scheme.md#the-figures)** was not run frame by frame on links so fast. A fluid model carries the whole cut at 2.7 s, so this is a miss.
