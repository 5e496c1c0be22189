# A crew's map took a bounce for a second tap, and lost things at a restart
- State: fixed
- Kind: wrong
- Case: its test
- Found by: a tester
- Test: `TestACrewsMapSurvivesSlips` in `internal/api/livemap`

| What showed | Cause | Fix |
| --- | --- | --- |
| A double tap sent an empty second SOS, ended an SOS, or said NOT SENT of a note. | A button was ready again at once. | It rests for 0.7 s. |
| On a phone, the SOS and Acknowledge buttons were out of sight. | The bar and the orders took the room. | The SOS panel covers them, and Acknowledge is above its order. |
| An SOS just after a restart of the program had no position. | Only the program's memory had it. | The page gives it back, with its age. |
| Crews and calls vanished at a restart while the node was down. | They were not saved. | They are, and are drawn faded until the state has been read. |
| Persian words were scrambled by escape codes. | Go's quoting | Only quotes, line breaks and overrides of direction are changed. |
