# A tablet that could not open files at its start went on without its acknowledgements
- State: fixed
- Kind: wrong
- Case: its test
- Found by: the campaign
- Test: `TestABookThatWouldNotOpenIsReadSoonAfterItsDiskRecovers` in `internal/protocol/rollcall`

A book of orders that could not be read was taken for a damaged one, and not tried again until the next start. So the post listed the tablet as not having acknowledged.
The first guess was that the book was tried again too late, at its next write. Trying that sooner changed nothing, since the book had opened, empty.

A book is now read again until all of it has been, after gaps that grow from a quarter of a second to a minute. The tablet then answers the roll again.
