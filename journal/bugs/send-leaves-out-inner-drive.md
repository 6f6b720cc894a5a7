# A send left out a drive that belongs inside its source
- Rows: A7
- Scripts: inner-drive-missing, followed-link-to-absent-drive, followed-link-below-absent-drive, fstab-misses-a-mount-point-that-is-not-empty
- Tests: its scripts
- State: mended
- Cost: one note in the home for each mount point inside a source

A model that tested files found it. With the media drive unmounted, a send of the project folder around it handed off six bytes and exited 0.

The check looked only at and above the named path. Now each scan's folders are compared with the known mount points and `/etc/fstab`, also behind followed links, and the mount points that it finds are noted.
An excluded folder is not in the scan, so it needs no drive.

"Also behind followed links" was not so, as a later tester showed: the scan gave the link's path, and the notes have the drive's. It now gives the real path, and notes the drives around a link's target too.

`/etc/fstab` counted only for a mount point that was empty and inside the source, so one `.DS_Store` turned the check off, and a stale folder beneath a mount point went as the film.
The folders above the source are now looked up too, and a drive that the system mounts as it starts is missed whatever lies beneath. With `noauto` the folder must still be empty, since such a folder may be in use without its drive.
