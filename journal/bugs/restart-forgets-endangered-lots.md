# A restart made keepers forget endangered lots
- Rows: A13 of the list at bb3da490
- Scripts: none
- Tests: TestARestartOfAllKeepersForgetsNoEndangeredLot
- State: mended
- Cost: a keeper writes a small file every 15 s while one of its deliveries is in trouble

A model saw it on 170 machines. After a third of the relays had gone, the others restarted, and the backlog was 0 for over half a minute while hundreds of lots had one copy.

**Cause.** A new keeper can't tell a short lot from one whose holders have yet to call. So unless all is whole, it orders and reports nothing for 45 s.

**Fix.** A keeper saves which lots are endangered, and its backlog. After a start it orders those lots as soon as their holder has called, and reports that backlog until it has gathered the rest.

**Not taken.** Ordering whatever seems endangered at once: keepers with a part of the holders once [ordered 1,037 needless repairs](../calm-keepers.md#say-it-once). Saving whole duties takes megabytes for each delivery.

**Left.** Lots with no copy still wait the 45 s, since a rebuild needs the holders of the whole stripe. So does a keeper that is new to the delivery.
