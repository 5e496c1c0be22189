# A red area was blue in ATAK
- State: fixed
- Kind: promise
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestATAKGetsAllThatDescribesAThing` in `internal/api/bridge/cotout`

**How it showed.** `ff0000`, `crimson` and `#ff0000ff` were blue, and `"name":null` was called "null".

**Cause.** The bridge knew eleven names and two forms of hex.

**Fix.** A library reads any CSS colour, and a null counts as missing. An outline with too many corners for ATAK was left out; it is now thinned, and named "rough outline".

**Cost.** One more dependency, `csscolorparser`.
