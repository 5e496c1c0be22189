# A revoked tablet's call sign means the crew that was enrolled under that name

- State: open
- Kind: wrong
- Case: `revoked-call-sign-means-another-crew`
- Found by: a tester (a model)
- Test: `test/open/remains/revoked-call-sign-means-another-crew.py`

**How it shows.** Tablet 2 was renamed Heron. Tablet 3 took its name, and was revoked. An order to that name rang on Heron, and `crew` set Heron off duty.

**Cause.** `called` in `base/site/resolve.go` falls back on the enrolled name when every holder of the call sign has left.
