# Silent holders give `lost` once the roster has dropped them
- Rows: new
- Scripts: silent-relays-give-lost
- Tests: none
- State: open; no fix was tried
- Cost: none

Found by a model that checked clients' records against the promises. After a power cut of all relays, `custody` said `lost`, and 20 s later `safe`. The promise is that silence gives `unknown`.

The census counts as silent only relays that are on the roster, and takes the others for gone. A relay that has left without a word looks the same, so a fix needs a time after which its deliveries are called lost.
