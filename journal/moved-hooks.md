# A moved hook gets all events of its new folder

A user may try a new folder by hand, and then move the watch there with its hook. The hook should hear of the copies that the try made. Up to f6dab36 it got the events that were newer than its last run in the old folder, by the times of two files. One more run in the old folder therefore hid the try.

The home does not know which events the user thinks of as new, so the comparison is gone. A hook that has served another folder gets every event of the one that it moves to. It may hear an old event, or one twice, which "at least once" allows: three of the seven stories in the earlier test now hear one more. A hook that has never served any folder still starts at the present, or its first run would replay a year.

That alone is not enough. The id of `received` counted the `received` events of the same hooks in other folders. A try by hand has other hooks, so it used the id that the old folder used too, and a hook that drops repeats would drop it. The id now ends in a hash of the folder's path. Counting over all folders would also work, but only while every folder's log can be read.

Asking only who owns the other folder now would miss a hook which another hook has displaced there, so the cursor that was put aside counts too.

`TestAHookHearsAllOfEachFolderThatItMovesTo` plays random runs of three folders and three owners. It fails with the earlier code.
