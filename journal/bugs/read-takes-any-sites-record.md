# By default `read` took a record that a forger had signed as another site's

- State: fixed
- Kind: security
- Case: none
- Found by: a reader (a model) of the manual and the journal
- Test: `TestBesideASitesFolderReadPassesOnlyThatSitesRecord` in `cmd/tidecast`

**How it showed.** Another site's stick was read in this site's folder, beside its running node. The command printed it, and exited 0.

**Cause.** A stick carries its own site's key, and the command compared that with nothing unless it was given the site's name.

**Fix.** Where it can read `site/site.key`, the command checks the record with that site's keys, whatever keys the stick names. Another site's record is printed, and the command then says so and exits 1.
It first refused such a record, which kept an operator from reading the last incident's beside the new site's folder.

**What it cost.** That operator needs `--site` to get exit 0. A machine with no site's folder has nothing to compare with, and still needs `--site`.
