# Doctor sent a withdrawn relay's volunteer to the firewall
- Rows: new
- Scripts: none
- Tests: TestAnOperatorCanActOnWhatTheCommandsSay
- State: mended
- Cost: a relay's status has one more optional field, `refused`

Left as a lead by a model that tested drains. The status gave only a text for why a relay is not listed, and `doctor` had one hint for all such reasons.
The status now says whether the record nodes refuse the invite, and `doctor` then points to the operator.
