# A tablet whose disk filled under an earlier release can deliver nothing while it is alone

- State: open
- Kind: hang
- Case: what is left of `posts/full-tablet-keeps-packets-without-their-book`
- Found by: a tester (a model)
- Test: `test/open/remains/log-ahead-of-its-facts-delivers-nothing.py`

**How it shows.** A full tablet on the seventh release saved packets of a term that it could not save. It is upgraded out of reach, and delivers none of the 300 updates that it had before.

**Cause.** Its saved mark is of a term that it does not know, so it enters none. [This release no longer writes such a folder](full-tablet-keeps-packets-without-their-book.md), and a neighbour or a new post rescues one.

**What a cure needs.** At a start, the node would fall back on the last term that it knows, and on a mark that this term's own packets prove.
