# The simulator called a true status false, after a post had led for under a quarter of a second
- State: fixed
- Kind: wrong
- Case: trials 910314 and 911237
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`

**How it showed.** In 911237 the post opened its term with both tablets in reach, and was cut off 0.2 s later. The simulator said that it had had no two nodes in reach for 12 s. 910314 blamed a tablet in the same way.

**Cause.** It looked for working posts only four times a second.

**Fix.** It also looks before each change of the site, and notes any step at which a node led. The 8 s for which a node may go on saying so are unchanged.

**Cost.** None to the product.
