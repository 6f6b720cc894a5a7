# A refusal left out the check that would have cured it
- Rows: none; found after the list at 9f0f77b
- Scripts: full-home-makes-an-untouched-file-your-own
- Tests: TestARefusalAdvisesACheckIfTheHomeLacksSomeSums
- State: mended
- Cost: a home that was too full to keep its sums still needs that `check`

Found by a model that received with a nearly full home, which then had neither sums nor marks. The later update called an untouched file maybe the user's own, and advised only `--replace`.

The hint took any one sum for all of them, and the update itself had just derived the sum of a small file. It now advises `check` whenever a sum is missing, unless the user is revoked from that version and so can't run it. Failing the first receive for a full home was rejected, since its files are right.
