# Flushing into dead extents

Flushes overwrite the gaps between the live tables of existing files. This replaces the [reuse of whole files](table-file-reuse.md), which left a quarter of the table bytes to be freed and allocated again.
