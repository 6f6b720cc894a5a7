# `doctor` passed a gateway that nobody could reach
- Rows: new
- Scripts: doctor-passes-a-gateway-that-nobody-reaches
- Tests: TestDoctorFailsAGatewayThatIsNotAtItsAddress
- State: mended
- Cost: one more connection in `doctor`

Found by a model that shut a gateway's port. `doctor --dir` warned, and exited 0.

It had no check of reachability for a gateway, and the general check of gateways only warns, since most machines need none. It now calls the gateway at the address that the network lists, and fails if there is none or nothing answers there.

No node ever calls a gateway, so unlike for a record node, nothing else can show that it is reached. A gateway behind a router without NAT loopback therefore fails the check, and the hint says how to test it from outside.
