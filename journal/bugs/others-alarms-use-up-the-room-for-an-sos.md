# Other crews' alarms use up the room for an SOS
- State: fixed
- Kind: promise
- Case: `crews/others-alarms-use-up-the-room-for-an-sos`
- Found by: a tester (a model), on real processes
- Test: `TestAcknowledgementsTakeNoneOfTheRoomForAnSOS` in `internal/node`

On a full disk, the book of orders grew until it had taken all of the one ballast, and the first SOS was refused.

The crew's reports now have a ballast to themselves. The book's takes another 256 KiB.
