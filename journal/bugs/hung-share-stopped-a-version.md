# A hung share where an earlier version went stopped a download
- Rows: D6 of the list at 9f0f77b
- Scripts: hung-old-share-stops-a-new-version
- Tests: TestACopyOnAShareThatHangsIsNamedAndPassedOver
- State: mended
- Cost: 15 s for each silent place, and one more copy in memory of what is read from another folder

Found by a model that paused a share. The receive looked for version 1 there with no time limit, and then blamed the healthy destination.

Each call on a place that the command does not name now gets 15 s, and is then left behind with a warning. A share's cache can answer a `stat`, so the first call asks for a random name. Reads are limited too, since a share can hang later.
