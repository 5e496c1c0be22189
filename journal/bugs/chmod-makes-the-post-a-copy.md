# After a chmod, a post on a card with no times of birth takes its folder for a copy

- State: fixed
- Kind: hang
- Case: `reports/chmod-makes-the-post-a-copy`
- Found by: a trial of everyday conditions
- Test: `TestACardWithNoTimesOfBirthTellsAChmodFromACopy`

With no time of birth, the post knew its anchor by its time of change, which `chmod`, `chown` and a relabelling all move. Android never reads a time of birth.

The anchor is now known by its inode's generation, which ext4, f2fs, XFS and btrfs draw afresh for each file. The inode's number would not do: ext4 gives a restored file
the number that has just been freed. A disk with neither still goes by the time of change, which errs towards waiting. FAT has no modes to change.
