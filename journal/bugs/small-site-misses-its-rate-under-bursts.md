# A site of four behind two slow links can miss its rate under bursts
- State: fixed
- Kind: promise
- Case: trial 930043 with seed 27
- Found by: the simulator
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`, with the kept trial `930043-seed-27`

A minute after the last fault, a tablet gets 65 packets a second for 20 s, which is 80.9% of what is due with a cut of 80. The trial's own seed gives 84.0% over the same 20 s if each canvass is one byte longer.
**Cause.** The bursts had nothing to do with it. The tablet behind the two links of 40 was catching up, and took in 60 a second, and then 40. Both links had earned the same packets of its blocks long before, by the quotas of a lighter load.
Each such symbol also cancelled the tablet's requests, which had divided the block between the links. So it was late, and still held the post to its low intake in the judged time.

**Fix.** Once a tablet that is catching up has divided a whole block among its links, each drops what it had earned of that block, and sends only its share. A link into a dead end keeps it, since nobody else can bring the rest. No symbol was then wasted in the trace, and the share is 0.94. Seeds 1 to 20 pass too.

**Wrong guess.** Earning nothing for blocks far ahead of such a tablet gave 0.76. By reading, the blocks that did the harm were earned while one link was its sole supplier.

**Cost.** None was measured. The tablet still gets only 62 to 77 of its links' 78, and where the other frames go was not traced.
