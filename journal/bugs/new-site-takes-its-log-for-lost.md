# A new site's post took its log for lost while its files failed to open
- State: fixed
- Kind: hang
- Case: campaign seed 771775
- Found by: the campaign
- Test: `TestTrialsThatOnceBrokeAPromise` in `internal/lab/campaign`

A post that has never opened a term knows so by an empty file. It looked for that file by opening it, and took any failure for its absence. So a post that restarted before its first term, while opens failed,
saved the doubt that its log was missing. It then needed every tablet's answer, and one tablet's disk was dead. Nothing was ever accepted, though the post's own disk had recovered.

It now looks for the name in the folder's list, as the log does for its own files.
