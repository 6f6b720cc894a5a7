# A Go program's log showed links and their passphrases
- Rows: new
- Scripts: logged-links-show-their-secrets
- Tests: TestNoLogShowsALinksSecrets
- State: mended for every type that the package returns. A caller's own struct that holds a link is still logged by its JSON form
- Cost: lists of links and of upload links have the named types `Links` and `Requests`

Found by a model that logged `Handoff.Links` with slog's JSON handler. slog calls `LogValue` only on the value that it is given, and marshals what is inside. `%#v` ignores `String` too.

The lists and the handoff now have a `LogValue` of their own, and a link has `GoString`. Taking the secrets out of the JSON form would have closed the rest, but scripts read their links from it.
