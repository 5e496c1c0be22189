# Every event of a unit with a Latin-1 name was left out
- State: fixed
- Kind: promise
- Case: `bridges/latin1-event-dropped`
- Found by: an independent tester (a model)
- Test: `TestAnEventInAnotherEncodingIsConverted` in `internal/base/cot`, `TestWhatAPersonTypedCostsNoMessageOrAlarm` in `internal/base/cot`

The parser threw the XML declaration away unread, and refused "Rhône 2" as invalid UTF-8.

Text that is not UTF-8 is now converted by its declared encoding, or else as Windows-1252. Valid UTF-8 is left alone whatever is declared, since senders copy that line from a template.
A bare `<` or a control character in a message or an alarm's name cost the event in the same way, and is mended too.
