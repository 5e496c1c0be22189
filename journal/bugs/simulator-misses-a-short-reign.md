# The simulator called a true status false, after a post had led for under a quarter of a second
- State: fixed
- Kind: wrong
- Case: trials 910314 and 911237
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`

**How it showed.** In 911237 the post opened its term with both tablets in reach, and was cut off 0.2 s later. The simulator said that it had had no two nodes in reach for 12 s.
In 910314 a tablet had been out of the post's reach for 9 s, and said that it was current. Its new neighbours had heard that post 1.5 s before, and had told it.

**Cause.** It looked for working posts only four times a second, and took no account of word that a node carries from one island to another. My first guess was that 910314 was a short reign too.

**Fix.** It also looks before each change of the site, and notes any step at which a node led. Word of a post keeps its date as it is carried. The 8 s for which a node may go on saying so are unchanged.

**Cost.** None to the product.
