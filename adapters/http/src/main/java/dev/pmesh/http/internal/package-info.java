/** What the guarded client shares with the bindings of stock clients. */
package dev.pmesh.http.internal;
