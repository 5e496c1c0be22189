# `read --files` could not save a name with a colon on an exFAT stick
- State: fixed
- Kind: promise
- Case: `releases/record-cannot-save-a-file-on-an-exfat-stick`
- Found by: a tester (a model)
- Test: `TestANameThatTheDiskRefusesIsEscaped`

**How it showed.** It exited 1 with "no such file or directory".

**Cause.** A file's name may hold characters that FAT's may not.

**Fix.** If the disk refuses the name, the file is saved with those characters escaped, as in `14%3A00`.

**What it cost.** Such a file is written twice.
