# A tablet with an exFAT card fetched and shed one segment for ever
- State: fixed
- Kind: promise
- Case: `storage/exfat-card-fetches-and-sheds-in-a-circle`
- Found by: an independent tester (a model)
- Test: `TestTheRoomOfALogDoesNotDependOnHowItsFilesAreFilled` in `internal/protocol/store`

**How it showed.** On an idle stream the tablet took in 231,890 frames in 65 s.

**Cause.** Its room was the free space plus the bytes of its packets. Without sparse files, one packet at the end of a segment takes the room of all.

**Fix.** The room is the free space plus what the files really take. Both are read only between jobs, so that they belong together.
