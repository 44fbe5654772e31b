# An `install` closed every connection that was older than a renewal

**Bug.** A defect of release b509b2b, found by an independent model tester.

**How it showed.** Once the certificates from before a renewal had expired, the next `install` closed 276 of 276 connections.

**Cause.** After each reload, the certificate of a connection's handshake was verified at the current time.

**Fix.** It is verified at the time of the handshake, so only the removal of its CA or its key closes the connection.

**Test.** `a_reload_keeps_a_connection_whose_certificate_has_expired_since_its_handshake`.

**Cost.** None.
