# A whole link was called mistyped, and some saved links were not read
- Rows: C11
- Scripts: none
- Tests: TestALinkIsFoundAsPeopleSaveIt, TestALongWordComesOutOfEveryKindOfLetterWhole
- State: mended
- Cost: none

Found by a model that saved links as people do. A preview in a page's title, or the words `baton-link-2.txt`, made `receive` exit 2 with "mistyped or cut short". The reader returned at the first text that began like a link and failed its checksum.

Taking any whole link would have been one line, but wrong: a mail with another house's link and the user's own cut off would spend the other house's link. Nor is it enough that the broken text is a start of the whole link, since all links of a delivery begin with the same 45 characters. So a broken link is passed over only if it is a file's name, or a start of the whole link that ends in an ellipsis. Anything else is refused, with a message that says what was found.

The reader now also undoes a capital B, typographic hyphens and dashes, and Markdown's backslashes. The checksum shows whether that was right. It reads HTML that a browser copied, long quoted-printable lines, and a `.docx` with a tracked deletion.

A text that keeps a mail's headers above a body that is already decoded still gives "finds no link", with the advice to paste the link into a plain file.

My first fix retyped every text, and a second model showed links that only the release could read, such as one wrapped with hyphens. A text is now read as it stands first.
