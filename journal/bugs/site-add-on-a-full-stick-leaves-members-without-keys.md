# A full key stick left members with no keys
- State: fixed
- Kind: promise
- Case: `operator/site-add-on-a-full-stick-leaves-members-without-keys`
- Found by: an independent tester (a model)
- Test: `TestAnEnrolmentWhoseFoldersCannotBeWrittenEnrolsNobody` in `internal/host/enrol`

`site.key` listed the members before their folders were written. Only 9 of 30 got keys, and the other names were used up.

Folders are now written under `.new`, then `site.key`, and then they are renamed. The next change finishes or deletes what a kill has left there. Cost: one rename for each member.
