# A disk that counts no free files was called full
- State: fixed
- Kind: hang
- Case: `outside/disk-that-counts-no-free-files-is-called-full`
- Found by: a tester (a model)
- Test: `TestADiskThatCountsNoFreeFilesButTakesOneHasItsSpace`

**How it showed.** On a file system that makes its files on demand, the status said 0 bytes free of 64 GB, and the MQTT bridge stopped at a photo.

**Cause.** A count of no free files was believed, and zeroed the free bytes.

**Fix.** That count is believed only if the disk also refuses to make a nameless file, for lack of room.
