# `tilde-ignores-home`: Kestrel's `~` is not `HOME` (open)

**Found by** a tester of installing, at 4ade88f4.

**How it showed.** In a container whose `HOME` named a volume, the default mirror went to the image's own folder, and was lost with the container. The only validator was then untrusted, in 2 runs of 2. Ordo follows `HOME`.

**Cause.** Java takes `user.home` from `/etc/passwd`.

**By reading,** the service's launcher sets `user.home` to a cache folder, so the service and its operator have different defaults.

**A cure to try.** Prefer `HOME`, but keep a mirror that is only in the old place. Log its path.
