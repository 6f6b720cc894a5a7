# The page dropped a warning, misnamed an ending and miscounted a part
- Rows: C12 (P14, P15, P16, and most of the smaller ones)
- Scripts: page-counts-a-deleted-part-as-saved
- Tests: TestThePageSaysWhatIsWrongWithAnUploadLink, and the cases "one part and then another" and "a search" in internal/e2e/page
- State: mended
- Cost: none

Found by a model that used the page in Chromium.

| Fault | Cause and fix |
|---|---|
| An upload link that is larger than the quota drew no warning | The request ran with no observer. The page now shows the command line's warning |
| An upload whose link was revoked was called "Expired" | The record has one ending for both, so the row now names both causes |
| A part "leaves out" five names "and 1,000 more", for 4,997 files | It counted a folder as one. The row adds the number of files |
| A file that an earlier download had saved was called left out | Earlier downloads into that folder now count, if their files are still there. I forgot that condition at first |
| A search with no hits said "5,000 files" | It now gives the hits |
| A hint named an Edit button that the row lacks | Such rows leave out that sentence |
| An upload link's name that is taken gave no next step | The hint named a command, and so was dropped. It has the page's words now |

Three slips were mended with no test of their own: Back did nothing on the page that looks at a link, a dialog moved under the pointer as it grew, and closing "Replace this contact?" emptied the form.

These stay, since each is true or only a convenience: a deputy's list has titles only for her contacts' deliveries, a house that has used its link is a team of one in the next version, and the folder used last is remembered only for one port.
