# An event in UTF-16 was left out
- State: fixed
- Kind: promise
- Case: its test
- Found by: an independent tester (a model), from the code
- Test: `TestAnEventInUTF16IsConverted` in `internal/base/cot`

**How it showed.** The manual says that other encodings are converted, and such an event was counted as faulty.

**Cause.** The stream was cut into events by bytes, before its encoding was looked at.

**Fix.** A connection or a datagram that begins with the byte-order mark is converted first.

**Cost.** None.
