# After a failing disk, new equal readings were taken for repeats
- State: fixed
- Kind: loss
- Case: `bridges/failed-spool-takes-readings-for-repeats`
- Found by: an independent tester (a model)
- Test: `TestAfterAFailingDiskEqualMessagesAreNeitherLostNorRepeated` in `internal/api/bridge`

**How it showed.** 100 tips were confirmed and never published.

**Cause.** The next run went on with a publisher's name from the last counter that had been saved.

**Fix.** Only saved offers keep an old name. New ones go under a name that no run has used.

**Cost.** A lane finishes an old series before it begins the new.
