# A client that was upgraded before the nodes never learned field defaults

An independent test of the clients ran a current Java client through an upgrade from 0.1.0. `include` then reported a key whose field took its default as missing.

The client adopted a descriptor only if its version was higher, but upgraded nodes add the defaults and the rules for idempotency keys to the trailer of the same version. It now also adopts an equal version with
the same encoding. The hashings were already updated within a version.

`SchemaTrailerTest` failed before the fix. There is no cost.
