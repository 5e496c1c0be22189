# Three trials that missed `rate` or `delay` pass only because timing changed
- State: open
- Kind: promise
- Case: none
- Found by: a developer (a model), while fixing a related bug
- Test: `test/open/links/many-equal-cuts-passes-by-luck.py`

Five were listed, and only two by name. Each of those kept every promise on five seeds of five. But of seeds 1 to 8, `many-equal-cuts` misses `rate` on 5 and 8, with 76% and 80% of what better links would carry.

| kept trial | share of what better links give | with a swap required to double the cut |
| --- | --- | --- |
| `many-equal-cuts` | 0.86 to 0.95, so its margin is thin | It fails, at 0.38. |
| `60012061` | 0.96 to 0.98 | It passes, and does so even if no swap may widen a cut. So it no longer guards [its fix](K29.md). `TestASlowLinkOfACutGivesWayToAFasterOne` and `TestANearPeerIsTriedWithNoSignal` do, and both fail. |

The other three were not recorded, so they cannot be replayed.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out the choice of links.
