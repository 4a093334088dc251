# Operators' commands left a node that could not start

Independent tests of recovery and of the deployment files found the first three. The last was a documented limit.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| `gateway export` on a chain of version 1 converted the data, which no release then ran | It opened the storage before it checked the chain | It checks first | `TestOperatorsMigrateAChainOfVersion1ThatItsReleaseHasStopped` |
| A refused `migrate`, or a record command without its confirmation flag, raised the directory's format | Locking a directory also converted it | `migrate` locks with `OpenDirectoryWithoutUpgrade`, and the flags are checked before the lock | `TestDirectoryOfAnEarlierVersionIsRaisedToOneThatItsReleaseRefuses` |
| Root ran `checker record stop` or `migrate`, and the node's user could not open the new files | Nothing compared the owners | Root is refused a directory whose format file is another user's. `restore` and the record commands also refuse another user's empty directory | `TestRootIsRefusedTheDataOfAnotherUser` |
| Operators signed two sets of settings, and nodes installed different plans | A consent cannot be withdrawn | A member stores the hash of the settings that it signed last, and `migrate` refuses other ones | `TestOperatorsMigrateARunningChain` |

| Rejected | Why |
|---|---|
| Changing the owner of the files afterwards | A crash leaves root's files, and root would follow links in a directory that another user controls |
| Refusing root in every directory of another user | A container's node may start as root in an empty volume |
| Refusing a second consent | Operators must be able to correct their settings |

**Cost.** A node that ran as a user no longer starts as root until its data belongs to root. `migrate sign` writes beside the keys.

**Limit.** Copying a plan over the genesis file skips the check of the settings. Only stop statements that cover the settings would exclude two plans, and release 0.3.0 signs those of version 1.
