# A post with under a tenth of its disk free never recovers even a tiny file
- State: open
- Kind: hang
- Case: `names2/small-file-never-comes-back-to-a-fairly-full-post`
- Found by: an independent tester (a model)
- Test: `test/open/names2/small-file-never-comes-back-to-a-fairly-full-post.py`

**How it shows.** It takes several faults. The tester saw this: with 38 of 400 MiB free, the post takes 1,000 more updates, but has not recovered a plan of 3 bytes after 90 s. Tablets that had the new plan give the old one, `Stranded` stays, and `export` fails and advises bringing tablets into reach (3 of 3). New: 89f110f passes.

**Cause.** The check for room takes no account of the file's size.

It has no fix yet.
