# A range of no bytes got an answer that HTTP does not allow
- State: fixed
- Kind: promise
- Case: public/tail-of-an-empty-file-has-a-broken-range
- Found by: a tester (a model)
- Test: `TestFilesOverHTTP`

`bytes=-100` of an empty file gave `Content-Range: bytes 0--1/0`, and `bytes=-0` a range that ended before it began. Both come from Go's `http.ServeContent`.

An empty file is now sent whole, and `-0` is handed on as a range past the end, which gets 416. It cost nothing.
