# Release 0.2.0 opened a directory that this release had upgraded

An independent test of the upgrade started 0.2.0 on upgraded data directories. Producers and gateways ran, and a host was stopped only by the version of its signing record.

A repeat on real processes lost no block: 0.2.0 writes its own index files and drops the metadata fields that it does not know. But a host whose record is missing starts to recover, and 0.2.0 knows neither
the last number of its stop statement nor those that it holds for other hosts. A producer also votes without writing [body files](lost-decided-body.md), and a node leaves the file `archive` outdated.

A data directory now has version 2 in its `format` file, which is raised as soon as this release locks the directory. Release 0.2.0 then exits with "unsupported storage format" in every role.
So there is no rollback except to an empty directory. `TestDirectoryOfVersion1IsRaisedToAVersionThatItsReleaseRefuses` shows the change, and `TestDataOfEveryReleaseOpensWhole` the upgrade.
