# The post can take over 100 MB while 200,000 subjects are published flat out

- State: open
- Kind: promise
- Case: its test, on an overloaded machine
- Found by: its author, on real nodes
- Test: `test/open/state/post-passes-100-mb.py`

The aim is under 100 MB for any node. The post took 130 to 140 in every run, until [the table and the encoder were made smaller](../state-in-the-log.md#memory).

In six runs of 3 million updates it then took 92, 92, 93, 95, 104 and 138 MB. In the last, the reading tablet took 106. The machine's load was 300 to 500, on 32 cores.

**Why it is open.** The leaps are not the table's: with 20,000 subjects, runs took 85, 112 and 194 MB. They were not profiled. The likely cause is a stall in acceptance, during which a stream may have 45,000 such updates open.
`publish.Weight` counts 256 bytes beside each body, which looks too little. To count more would narrow the window, and so slow small updates on a deep site.

**It needs no busy machine.** On an idle one, `tools/latecomer/measure.py PROGRAM state 20000 300000 100 0 0` took the post of 51d6fc07 to 82, 124 and 125 MB. That of b07c86f4, run in turn with it, took 102 to 105.
