# Past its bounds, `cot-out` forgets events, and a late tablet's ATAK lacks a crew's markers
- State: open
- Kind: wrong
- Case: N59
- Found by: a reader (a model) of the manual and the journal at 89f110f
- Test: `TestAFullPictureSaysSoAndLetsNothingOutdatedBackIn` and `TestEveryClientIsToldThatThePictureIsIncomplete` in `internal/api/bridge/cotout`, which pin it

Past 100,000 uids or 64 MiB, `cot-out` forgets a quarter, alerts last. A crew's event past 32 KiB or 500 markers has no subject, so a late tablet gets it only with the history.

**Fixed: the silence.** Only the log said so, and a crew took what ATAK showed for everything. Once the bridge has forgotten something that still stood, it tells every client in chat, and each that connects later in that run.

**Open.** It still forgets. Reading the stream again for each new client would serve everything in bounded memory, and was not built.
