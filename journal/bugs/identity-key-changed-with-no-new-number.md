# `identity.key` gained a field and kept its format number
- State: fixed
- Kind: promise
- Case: none
- Found by: a reader (a model) of the changes
- Test: `TestADatedIdentityHasAFormatThatEarlierReleasesRefuse` in `internal/host/enrol`

**Cause.** [An earlier fix](old-folder-enrolled-again-publishes-the-thiefs-reports.md) added the date of enrolment, which older releases would have passed over. No release had this.

**Fix.** The file is written as format 3. Formats 1 and 2 are read as before.

**Cost.** A device that this release enrols cannot run an older one.
