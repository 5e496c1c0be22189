# A takeover that is cut short leaves both the post and the spare waiting
- State: open
- Kind: hang
- Case: `order2/unfinished-takeover-stops-post-and-spare`
- Found by: an independent tester (a model)
- Test: `test/open/order2/unfinished-takeover-stops-post-and-spare.py`

**How it shows.** It takes several faults, one of them timed (the spare and a second member lose power between its ballot and its opening). The tester saw this: the post with its whole log, the only spare and four tablets were in reach for 75 s, and nobody accepted. The post was `fenced` and the spare `waiting for promote`, both in term 1. 89f110f passes.

**Cause.** The spare's ballot fences the post, which then needs the panel's consent. The spare has no term of its own to resume.

It has no fix yet.
