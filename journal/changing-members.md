# Following a pool that changes

## Problem

Nodes [switched epochs](epoch-switch.md), but stopped at a record that changed a member. Handles, routes, signing indexes and every table by host index were those of the start.
