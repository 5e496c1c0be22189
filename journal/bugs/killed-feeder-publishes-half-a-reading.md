# Half a line is published, with a warning, if the program that feeds `publish` is killed just after printing it
- State: open
- Kind: wrong
- Case: `remains/killed-feeder-publishes-half-a-reading`
- Found by: a tester (a model)
- Test: `TestAPipesLastLineWithNoEndIsNamed` pins it; `TestHalfALineThatItsFeederHadLeftOpenIsNotPublished` has the part that is mended

**How it showed.** "weir level 1" went out for "weir level 12.75", with exit 0 and no word.

**Cause.** A pipe's end completed its last line.

**Mended in part.** If earlier lines had ends, and the pipe ends over 2 s after the last bytes, the line is held back and the command fails. If it ends sooner, the bytes and their timing are those of `cat` on a file with no last line end, which must be published. It then is, and standard error says that it may be half a line.

**What it cost.** A feeder that lingers after a last line with no end has that line refused.
