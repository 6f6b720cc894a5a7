# `doctor` and `/healthz` passed a gateway that no browser could use
- Rows: C6 of the list at bb3da490
- Scripts: doctor-passes-a-gateway-that-no-browser-reaches, expired-certificate-passes-for-healthy
- Tests: TestDoctorFailsAGatewayThatNoBrowserCanUse, TestAGatewayDropsATrialAuthoritysCertificate
- State: mended, except that `/healthz` does not see a reverse proxy that is down
- Cost: behind a router without NAT loopback, `doctor` fails a sound gateway that takes only browsers

Models found these as testers: a reverse proxy that had stopped, a certificate whose renewal was refused, and a trial authority's certificate that outlived the change to the real one.

**Cause.** `doctor` left the address for browsers to a check that only warns. Nothing looked at a certificate again, and the ACME library keeps it by its name alone.

**Fix.** `doctor --dir` calls each address under which its gateway is listed. It and `/healthz` read the certificate's date. The gateway notes its authority, and drops the certificate when that changes. One that it has from before this note is kept, since ordering anew at the upgrade could leave it with none.

**Left.** `/healthz` makes no call to the public address. Behind a router without NAT loopback that would raise a lasting false alert, and record nodes can't call back as a browser does.
