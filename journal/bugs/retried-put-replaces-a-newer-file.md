# A put's own retry can replace a newer version of its file

- State: open
- Kind: wrong
- Case: its test
- Found by: a second reader, on real nodes
- Test: `test/open/state/retried-put-replaces-a-newer-file.py`

A put whose last answer is lost tries again. Its parts are recognised, but its manifest has no key, so it is published a second time. A tablet read the old version, then another operator's newer one, and then the old one for good. Both puts ended well.

The checker lets a manifest repeat once for each run of a put (`mayRepeat`), though `prefix` promises a retried update once. So no campaign could find this.

The client should draw one key for each put, and the post should publish the manifest under it. That excuse can then go. This cure is reasoned, and has not been tried.
