/**
 * Guarded HTTP: {@link dev.pmesh.http.MeshHttpClient} for calls, and {@link
 * dev.pmesh.http.MeshFilter} for servlets.
 */
package dev.pmesh.http;
