# `doctor` passed a gateway that nobody could reach
- Rows: new
- Scripts: doctor-passes-a-gateway-that-nobody-reaches
- Tests: TestDoctorFailsAGatewayThatIsNotAtItsAddress, TestDoctorPassesAGatewayWithoutNATLoopback
- State: mended
- Cost: one more connection in `doctor`

Found by a model that shut a gateway's port. `doctor --dir` warned, and exited 0.

It had no check of reachability for a gateway, and the general check of gateways only warns, since most machines need none. It now calls the gateway at the address that the network lists, and fails if there is none or nothing answers there.

That failed a healthy gateway behind a router without NAT loopback. Record nodes now call a gateway back as they do a peer, only at the address that the root key has signed.
