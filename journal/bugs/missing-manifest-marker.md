# A missing empty file made a node delete its database

An independent test of the operator's tools removed `database/marker.manifest.*`, as a copy that skips empty files does. Pebble took the directory for a new database and deleted every table,
and the only archive lost its history. The manifest check had trusted Pebble's answer that no database exists.

The node now exits if a directory without that marker has a table or a log, and the error says how to create the marker. It does not create one itself: after a crash, the newest manifest may be incomplete.
That costs nothing. `TestMissingMarkerFilesDeleteNothing` shows it.
