# A fast site keeps links that carry 84% of what others would
- State: open
- Kind: promise
- Case: seed 43008321
- Found by: the campaign
- Test: `test/open/links/better-links-are-not-found-after-promotions.py`

**How it shows.** The links that are held have a cut of 983, and the checker finds a choice that gives 1,173. Tablets get 82% of that, where 85% is promised. The seed passes at 84a17ed.

**Cause.** Not traced. The choice of links has not changed since then, so it may be chance, and of a kind with [sites of equal cuts](many-equal-cuts-are-not-widened.md).

**Why it is open again.** It stopped showing with [the new prices](../raising-the-weakest-cut.md), and was taken for mended. The unchanged trial passes at 7292b42e, and gets 82.9% at faa4b90e, with a cut of 1,021. Nothing between the two touches the choice of links or the governor, so only its timing can have moved. It passed and failed again in two builds that differed only in when a lag hints at a cut. [Huddles](../huddles.md) do not reach it: a caller must hear over eight peers, and the site has eight nodes.

**[The ideal scheme](../the-ideal-scheme.md#not-computed)** has no figure here, since its model leaves out the choice of links.
