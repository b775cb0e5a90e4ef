/** Bindings that put stock HTTP clients on the guarded one, which makes all the checks. */
package dev.pmesh.http.clients;
