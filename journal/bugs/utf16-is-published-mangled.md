# The tail of a UTF-16 log was published with its zeros
- State: fixed
- Kind: promise
- Case: `clients/utf16-is-published-mangled`
- Found by: an independent tester (a model)
- Test: `TestPartOfAUTF16FileIsRefused` in `internal/api/httpapi`

**How it showed.** Ten lines became 19 updates, with exit 0.

**Cause.** UTF-16 was known only by a byte-order mark.

**Fix.** The first line is also refused if every other byte is zero, or a lone zero follows its end. The second catches text that is not Latin. A run of zeros, as a power cut leaves in a log, passes.
