#!/bin/bash
# Worked out with the relays' own rule, for 2,000 of them. A sender that fills its share of each offer on every relay stores well over what was admitted (X13).
# Right: no more than a tenth over. It has no control. Needs go and $BATON_SRC.
said=$(go -C "${BATON_SRC:?}" test ./internal/core/share -run '^TestAnInviteIsHeldToItsQuotaOverManyOffers$' -v | grep -o 'it stores .*') || exit 2
echo "$said"; ((${said//[^0-9]/} <= 110))
