# Two `file get` commands on one path left it empty, and exited with 0
- State: fixed
- Kind: wrong
- Case: its test
- Found by: an independent tester (a model)
- Test: `TestADraftThatAnotherCommandHasMovedIntoPlaceIsNotTakenUp`

**How it showed.** Three loops got one file into one folder. About one success in 200 left an empty file. 89f110f has it too.

**Cause.** One command opened the draft just before another moved it into place. Its lock, taken by name, then made a new and empty draft. It checked the bytes of the first, and moved the second.

**Fix.** The lock makes no file, and counts only if the name still leads to the open draft. The finder's script then passed 4,790 runs. It costs nothing.
