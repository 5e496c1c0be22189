# If two of the panel die with the post, the spare does not take over within seconds
- State: no fix possible
- Kind: hang
- Case: N67
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAnUrgentReportGetsAPostOnceThePanelIsBack`, which pins it

The README says that a spare takes over "within seconds, with no operator", but if two of the panel die too (nearly always when a mast falls) it takes 15 s for a publisher, about 23 s at 6,000 tablets, a minute for a bridge or an SOS, five minutes for other reports, and for ever if half of the roster is off.

At 89f110f the evidence was in 9ba7a240; journal/when-the-panel-dies-with-the-post.md, journal/six-thousand-real-processes.md.

**Proof.** In one run the post and two of its panel are dead. In the other they are cut off together, and the post must go on accepting with those two. The spare and all in its reach hear the same in both, for any length of time.
A number that it gave out in the first would be used twice in the second. So it waits, says for whom, and names `promote`. The times above are those of 89f110f, which guessed.

**A second reader upholds this.** That was a tester (a model) who had written neither the proof nor the code.
