# Clients' probes kept a new primary busy

**How it showed.** On three tenths of the fleet, a new primary started about 100 backends a second, and most ended in the middle of their TLS handshake.

**Cause,** by a reading of the driver, and not reproduced. A client that looks for the primary allows 1 s for connecting. The driver applies that to the handshake too, and the client tried again within 0.25 s.

**Fix.** After a handshake that timed out, the probe tries once more with 10 s. A server that cannot be reached is still given up after 1 s.

**Test.** None of its own, and it has not run on a fleet.
