# After a promotion across a split, a publisher stays with a spare that cannot accept, though the post can. It gives the reason
- State: open
- Kind: hang
- Case: `takeover/publisher-sticks-to-a-stand-in-that-cannot-accept`
- Found by: an independent tester (a model)
- Test: `test/open/takeover/publisher-sticks-to-a-stand-in-that-cannot-accept.py`

**How it shows.** It takes several faults (a split in which a spare stands in by itself, and one of its two tablets is switched off). The tester saw this: `publish --node POST,SPARE --urgent` offered an order only to the refusing spare, and exited with 1 after 61 s. The post was accepting for five of the eight nodes all that time, and took an update at once when it was named alone.

**Cause.** It prefers the highest term, however long that node has been refusing.

It has no fix yet.
