# members_start_on_foreign_files

**Found by** an independent model testing nodes with several members.

**How it showed.** A node with two members started as an empty node among foreign files, and on the data of three members whose `MEMBERS` file was missing.

**Cause.** Any directory without `MEMBERS` and `FORMAT` counted as new, and the check for foreign files saw only the new subdirectories.

**Fix.** Before it writes `MEMBERS`, the node refuses any name other than those of its members and of a new file system. If a member has data, every member must have a directory. This also covers the directory of one member that has lost `FORMAT`.

**Rejected.** Requiring an empty directory: operators mount a disk for each member.

**Cost.** None.

**Test.** `MemberDirectoriesTest`.
