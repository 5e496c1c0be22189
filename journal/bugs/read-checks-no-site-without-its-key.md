# Beside a site's folder with no key, `read` passed any site's record

- State: fixed
- Kind: security
- Case: none
- Found by: a tester (a model)
- Test: `TestBesideASitesFolderReadPassesOnlyThatSitesRecord`

**How it showed.** The folder `site` had no `site.key`. Another site's stick was read with exit 0 and no remark.

**Cause.** Any failure to read the key was taken to mean that there was no such folder.

**Fix.** If the folder is there and gives no key, `read` prints the record, asks for `--site`, and exits 1.

**What it cost.** A script that runs beside such a folder must give `--site`.
