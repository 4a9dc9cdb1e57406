# An output path replaced a secret key

**Found** by a test that a model derived from other projects' public bug reports.
`validator sign --output KEY` and `transfer --proof KEY` exited with 0, and the key was gone.

**Cause.** Outputs replaced any file.

**Fix.** An output replaces only an empty file or one that has its own format. A list of protected formats was
rejected, because a token or a payment file has no recognizable one. `transfer` checks the path before it sends, and
`validator request` before it generates keys. Requiring the same JSON type failed the governance tests, which reuse one
path for a descriptor and an update, so those are one kind, as are all proposals. The cost is that a script cannot reuse one path for outputs of different kinds.

**Tests.** `an_output_replaces_only_an_empty_file_or_an_output_of_its_kind`.
