# A photo of 800 KB was dropped, though the limit is 1 MiB
- State: fixed
- Kind: loss
- Case: `bridges/photo-under-limit-dropped`
- Found by: an independent tester (a model)
- Test: `TestAPayloadThatIsTooLongForJSONFollowsALineOfIt` in `internal/api/bridge`

**How it showed.** It was confirmed to the broker, counted and thrown away.

**Cause.** The limit applied after base64.

**Fix.** A payload that would not fit as JSON follows a line of JSON as it is.

**Cost.** Such an update is not JSON as a whole, so the case's wait for it had to be ported.
