# A site of four behind two slow links can miss its rate under bursts
- State: open
- Kind: promise
- Case: trial 930043 with seed 27
- Found by: the simulator
- Test: `TestASmallSiteKeepsItsRateUnderBursts` in `internal/lab/campaign`

A minute after the last fault, a tablet gets 65 packets a second for 20 s, which is 80.9% of what is due with a cut of 80. The trial's own seed gives 84.0% over the same 20 s if each canvass is one byte longer.
So it depends on timing, and most seeds pass. It is not traced.
