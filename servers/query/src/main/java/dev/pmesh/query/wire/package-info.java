/** PostgreSQL's wire protocol, version 3.0: TLS, framing and message formats. Not API. */
package dev.pmesh.query.wire;
