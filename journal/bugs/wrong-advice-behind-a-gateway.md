# The advice for a delivery that no gateway may carry was wrong
- Rows: new
- Scripts: page-misadvises-behind-a-gateway, upload-link-advises-a-widening-that-nobody-can-make
- Tests: TestADeliveryThatNoGatewayMayCarryIsNoOutage, TestNobodyIsToldToWidenWhatAnUploadLinkRestricts
- State: mended
- Cost: none

A model found both faults behind a proxy that allowed only a gateway outside the delivery's region.

The page took every hint with `baton widen` for the one about versions that share data, and told a recipient to tick a version. It now tells the two apart, and does not call this an outage.

The hint also advised widening a delivery that came by an upload link, which nobody can widen. It now advises another connection or a new link. We first meant to change the hint in the send, but the link's maker gets the same one when she receives. So the transport chooses it, by the offer. Such a send also [took the link](hopeless-send-took-its-upload-link.md).
