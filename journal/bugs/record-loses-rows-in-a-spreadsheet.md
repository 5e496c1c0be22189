# The record lost rows in a spreadsheet
- State: fixed
- Kind: wrong
- Case: field/record-loses-rows-in-a-spreadsheet
- Found by: a tester (a model)
- Test: `TestQuotesAndFormulasStayTextInTheRecord`

LibreOffice showed 10 of 30 updates and no order. A quote inside a quoted cell was written as `\"`, so a text that ended in one left its cell open.

Quotes are now doubled. Reading the code also showed that a text such as `=1+1` would run as a formula, so that gets an apostrophe. `FuzzACellIsOneCellOfTextInASpreadsheet` reads each cell back.

Cost: a program that unquoted the column as a Go string must use `--json`. A spreadsheet's own limits, such as 32,767 letters in a cell, are not dealt with.
