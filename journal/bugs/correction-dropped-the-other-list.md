# A correction's --regions dropped the inherited --volunteers
- Rows: new
- Scripts: corrections-regions-drop-the-volunteers
- Tests: TestACorrectionInheritsEachListOfHoldersByItself
- State: mended
- Cost: a correction can no longer shed one list by giving the other; it must give a longer list

A model found it while testing, and 9f0f77b has it too. A version had both lists, and its correction repeated one flag. Relays that the other list barred then held the correction.

One flag in the sender said whether "the holders" were given. Each list is now given or inherited by itself. A correction that 9f0f77b has begun resumes with the lists of its offer, since its data is on those relays already. The next model saw that its restart kept those lists too, and that now inherits the missing one.
