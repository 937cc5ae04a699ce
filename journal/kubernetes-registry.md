# The registry on Kubernetes

The merge read the registry from a ConfigMap, which holds 1 MiB. 34,000 signed enrolments, on 10 shards, are 21.7 MB.

| Option | Result |
| --- | --- |
| A compressed ConfigMap | 6.2 MB with gzip: keys, origins and signatures do not compress. |
| Files copied to a volume | An interrupted copy leaves a truncated enrolment or missing sites for the next merge. Not built. |
| One archive on a volume, replaced by a rename | Chosen. It needs no new format and no code. |

One run on a busy 32-vCPU machine, without a cluster: the upload took 1.2 s, the extraction 1.7 s and 135 MB of disk, and
`load_enrolments` 6.0 s and 77 MB of memory.

An unset `envsubst` variable becomes a YAML null, and a network policy without a port allows every port. The numbers therefore have
the tag `!!int`, with which `kubectl` refuses the file.
