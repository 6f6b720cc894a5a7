# A gateway never let a link's house fetch a correction
- Rows: A14
- Scripts: gateway-refuses-a-guests-correction
- Tests: TestAGuestGetsACorrectionAfterItsLinksDeliveryIsReleased
- State: mended once the record nodes are upgraded
- Cost: none

A model that tested links found it. Behind a proxy that allowed only the gateway, the house collected its key and then found every relay unreachable.

Record nodes vouched for a guest only on a line that is a link. A correction names the house by its own id. While the first version was kept, its link still vouched for the house, which hid the bug from every test.

They now vouch for a guest on any line for which it signs, as they already did for the roster. The sender's share pays, as for a link.
