# The last holder refused the recipient, to keep its limit for a handing on that could not happen
- Rows: A11
- Scripts: none
- Tests: TestTheLastOfAMonthlyLimit
- State: mended
- Cost: recipients can use up the reserve of a relay whose drain has stood still for 24 minutes

Found by a model that tested the monthly limit. After two losses the third relay had 82 MB left for a package of 60, and told the recipient that it was busy.

A relay that leaves for its limit serves only relays, so that the rest goes to handing on. It did so also with nobody to hand on to. It now refuses users only while another relay with room answers, and the drain has advanced within the keepers' turns.

The first fix asked the roster, which goes on listing dead relays when most fall silent at once.
