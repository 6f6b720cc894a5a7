# A rate must say whether it is in bits or bytes

`--uplink 100mb` and `100M` were read as 100 MB a second, which is 800 Mbit/s. Lines are sold in bits, so a volunteer who typed the line's speed promised eight times too much, and nothing showed the rate that was understood. `100Mb` was refused already.

Reading those forms as bits would silently slow every script that meant bytes, and a warning is lost in a service's log. So the one parser of rates refuses a small `b` and a prefix with no unit, and gives both readings. That covers every flag and the page's fields. A plain number is still bytes a second, which programs rely on. Settings are stored as numbers, so they open as before.

`relay init` and `relay set` now say the uplink, and `network status` lists it, in bits.

A model that did not write this tried 32 spellings on `relay set --uplink`, and `100mb` on the limits of relays, gateways, `send`, `receive` and `watch`. None was misread. `100MBPS`, `100MB/S` and `1,5Gbit` are refused with an example. `--uplink 100` is taken as 800 bit/s, and the command says so.
