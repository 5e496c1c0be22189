# Four requests were half obeyed in silence
- State: fixed
- Kind: wrong
- Case: none
- Found by: a tester (a model)
- Test: `TestAConditionOrAMissingPublisherIsNotIgnored`, `TestAFolderOfKeysIsNotReadAsAWholeRecord`, `TestAFileGoesFromThePostToATablet`

Each was a tester's lead, and its test reproduced it.

| What showed | Cause | Now |
| --- | --- | --- |
| A `PUT` with `If-Unmodified-Since` or `If-Range` replaced the file. | Only two of HTTP's conditions were refused. | All four are. |
| `/v1/published` with no publisher gave an empty list. | The parameter was not required. | 400 |
| `read` of the post's folder on the key stick printed nothing, and exited 0 as for a whole record. | Only `export` asked whether there was a log. | Both share that test. |
| `file get` over a private file left it readable by all. | The draft had the default mode. | It gets the old file's. |

They cost nothing.
