# The audit judged a reader's gain by two looks, between which history comes in lumps
- State: fixed
- Kind: promise
- Case: the audit's `gap-that-a-neighbour-shed`, which failed once with 275 a second against the post's 276
- Found by: review
- Test: `TestALumpNeitherHidesAGainNorMakesOne` in `test/audit/cases`

**How it showed.** The case wants a reader to get 85% of a cut of 300, and to gain on the post. It took both from the two ends of 20 s.

**Cause.** The reader gains about 22 updates a second, or 440 in that time. But one late block holds back all that have come after it, and on a busy machine up to 1,000 then come at once.
In twelve runs, looked at four times a second, from none to a third of the 20 s spans showed no gain. Over a minute, every run gained from 10 to 27 a second.

**Fix.** The gain is the slope of a line through all the looks of a minute, and must be 1 a second. The 85% is judged as before, over the same 20 s.

**What did not work.** A line through 20 s alone halved the scatter, but still showed a loss in five of the twelve runs.

**Cost.** The case takes 40 s longer.
