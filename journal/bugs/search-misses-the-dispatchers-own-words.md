# A search of the record missed the dispatcher's own words
- State: fixed
- Kind: wrong
- Case: `releases/search-misses-the-dispatchers-own-words`
- Found by: a tester (a model)
- Test: `TestASearchFindsWordsThatJSONHasEscaped`

**How it showed.** `read --text` found none of three orders that had a place, and an ampersand, a quotation mark or a line break.

**Cause.** Such an order is GeoJSON, and the search and the tables took it as it was escaped.

**Fix.** The tables take an order's words and place as the map does, and a search also looks inside the strings of any JSON.

**What it cost.** A search parses each update that has a backslash and no plain match.
