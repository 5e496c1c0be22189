# An export could take acknowledgements off a stick, and say nothing
- State: fixed
- Kind: loss
- Case: none
- Found by: a second reader (a model), before any release had it
- Test: `TestAnInquiryFindsWhoAcknowledgedEachOrder`

**How it showed.** The post was exported, and then a folder whose sheets had been altered, as a stolen tablet's might be. Every row of `read --acknowledgements` then said `not known`, and both commands exited 0.

**Cause.** A stick keeps the version of each sheet that lists most members, and only `read` checked signatures. So a false version put out the true one for good. An export also wrote over a damaged file of receipts without a word.

**Fix.** Where two versions meet, one that fails its signature never replaces one that passes. An export that finds the stick's receipts damaged says so, and exits 1.
