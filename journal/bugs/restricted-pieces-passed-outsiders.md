# A restricted delivery's pieces passed relays and gateways outside its regions
- Rows: B8
- Scripts: repair-passes-pieces-outside-the-regions, look-passes-pieces-outside-the-regions, moved-gateway-carries-a-restricted-delivery
- Tests: TestNoPieceOfARestrictedDeliveryPassesAMiddleRelay, TestAGatewayThatHasMovedCarriesNoRestrictedDelivery
- State: mended
- Cost: repair from a holder with no open port waits until a callback works. A restricted transfer makes one more call to each gateway at its start, and one a minute

Found by a model that tested connections. Only ciphertext leaked.

**Middle relays.** A holder that had lost its open port judged only who was calling, and not how the call had come. So an allowed relay whose callbacks failed got the whole package through a splice. A look by a share link had no check at all.
The holder opens these connections itself, so it knows whom it dialled. If that is not who completes the handshake, the connection is spliced, and it gives no piece of a restricted delivery on it. That needed no change to the wire.
The refusal alone left a look calling through the middle relays again and again, which its script counted as 550 kB. Keepers and the look now leave such holders out.
By reading, an upload also followed a holder to its middle relays. A user's client for a restricted delivery now opens no stream through one.

**A gateway with a new region.** A receive dialled hinted holders before the roster had brought the new list of gateways, and nothing closed a tunnel afterwards.
The first plan was to make the receive wait for the roster. That would have missed looks, and transfers that are under way. So the check is in the client: it asks the gateway for the signed list before it uses it, and each minute. A running transfer can therefore go on for up to a minute after the change.
A dishonest gateway can withhold the list. Its tunnels then close once the roster brings it.
