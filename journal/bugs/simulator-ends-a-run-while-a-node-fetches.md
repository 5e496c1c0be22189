# The simulator ended a run while a node was still fetching
- State: fixed
- Kind: wrong
- Case: campaign seed 288230376242711784
- Found by: the campaign
- Test: `TestARunGoesOnWhileALogGains`

**How it showed.** A node behind a link of 40 was fetching 7,200 packets, well inside its deadline. The run ended at 123 s, and the checker said that `eventual` was broken.

**Cause.** Only deliveries and acceptances counted as progress, and the logs of observers. A node that fetches the state first, or one large update, delivers nothing for minutes.

**Fix.** Any log that makes the total larger than ever before counts, and the rule for observers has gone.

**What it cost.** Such runs last longer.
