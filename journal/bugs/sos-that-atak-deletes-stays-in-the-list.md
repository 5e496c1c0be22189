# An SOS that is deleted from ATAK at the post stays in `tidecast sos`

- State: open
- Kind: wrong
- Case: `sos-that-atak-deletes-stays-in-the-list`
- Found by: a tester (a model)
- Test: `test/open/remains/sos-that-atak-deletes-stays-in-the-list.py`

**How it shows.** The list had the call with no doubt, and the dispatcher's screen had nothing to mark. A removal in GeoJSON of over 512 bytes did the same once.

**Cause.** The post does not log a CoT deletion as an end of a report (`MayRemoveAReport` in `base/distress`), so the list's reader skips it. The screens obey it.
