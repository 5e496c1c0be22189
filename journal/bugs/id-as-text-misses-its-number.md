# Removing id `"7"` left id `7` on the map
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestAnIDIsTheSameHoweverItIsWritten` and `TestTheFourthReleasesNumberedIDsBecomeText` in `internal/api/livemap`

**Cause.** Numbers and text had separate keys, though one program's export and another's script readily give the same id in the two ways.

**Fix.** A number's key is that of its text. A saved map is converted as it opens, and the later of two such entries stands.

**Cost.** The saved map's format is 4. A feed that meant two features by `7` and `"7"` now has one.
