# A post that crashed, and has damage on both sides of its mark, waits for `promote`

- State: open
- Kind: hang
- Case: what is left of `remains/post-with-a-hole-at-its-mark-waits-for-promote`
- Found by: a tester (a model)
- Test: `test/open/remains/crashed-post-with-a-hole-at-its-mark-waits.py`

**How it shows.** Six packets around the mark are damaged, and their only other holders are off. The post restarts beside two other tablets, and still waits after 100 s. Its status says why.

**Cause.** A post saves its marks after they go out, so after a crash it cannot know whether the absent tablets have delivered more. [After a clean stop it can](post-with-a-hole-at-its-mark-waits-for-promote.md).

**Why it is open.** Saving each mark before it goes out would end it, for one more sync in every update's delay. That has not been tried.
